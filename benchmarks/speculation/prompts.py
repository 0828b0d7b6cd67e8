"""Chat requests of four kinds. The code and the texts to summarize come from Python's standard library.

The first three of each kind calibrated the drafting policy. Do not tune it on the last three.
"""

import bisect
import calendar
import colorsys
import inspect
import shlex
import textwrap
from pydoc_data.topics import topics

PROMPTS = {
    "chat": [
        "Why is the sky blue during the day, but red at sunset?",
        "I have a job interview tomorrow and I am nervous. What should I do tonight to prepare?",
        "What is the difference between a virus and a bacterium, and why do antibiotics work on only one of them?",
        "How does a refrigerator keep food cold?",
        "My neighbour's dog barks all night. How can I raise this without starting a quarrel?",
        "Should I pay off my loan early or save the money? Explain the trade-offs.",
    ],
    "code": [
        "Write a Python class for a least-recently-used cache with get and put methods. Do not use functools.",
        f"Add type annotations to this function:\n\n{inspect.getsource(colorsys.rgb_to_hsv)}",
        f"Write pytest tests for this function:\n\n{inspect.getsource(textwrap.indent)}",
        "Write a JavaScript function that merges overlapping intervals.",
        f"Add comments to this function:\n\n{inspect.getsource(shlex.quote)}",
        f"Translate this function to C:\n\n{inspect.getsource(calendar.leapdays)}",
    ],
    "summary": [
        f"Summarize this for a beginner, in two paragraphs:\n\n{topics['objects'][:1800]}",
        f"List the main points of this text:\n\n{topics['exceptions'][:1800]}",
        f"Explain in plain words what this documentation says:\n\n{bisect.bisect_left.__doc__}\n\n{topics['truth']}",
        f"Summarize this text:\n\n{topics['naming'][:1800]}",
        f"What are the three most important statements here?\n\n{topics['debugger'][:1800]}",
        f"Give a short overview of this page:\n\n{topics['global']}",
    ],
    "writing": [
        "Write a short story about a lighthouse keeper who receives a letter addressed to someone else.",
        "Write the opening of a travel essay about a night train through the mountains.",
        "Write a speech for the retirement of a baker who has fed her village for forty years.",
        "Write a poem about a city after the first snow.",
        "Write the diary entry of an astronaut on her last day in orbit.",
        "Invent a fable about a heron and a dishonest ferryman.",
    ],
}
