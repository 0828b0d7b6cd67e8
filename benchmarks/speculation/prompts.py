"""Chat requests of four kinds. The code and the texts to summarize come from Python's standard library."""

import bisect
import colorsys
import inspect
import textwrap
from pydoc_data.topics import topics

PROMPTS = {
    "chat": [
        "Why is the sky blue during the day, but red at sunset?",
        "I have a job interview tomorrow and I am nervous. What should I do tonight to prepare?",
        "What is the difference between a virus and a bacterium, and why do antibiotics work on only one of them?",
    ],
    "code": [
        "Write a Python class for a least-recently-used cache with get and put methods. Do not use functools.",
        f"Add type annotations to this function:\n\n{inspect.getsource(colorsys.rgb_to_hsv)}",
        f"Write pytest tests for this function:\n\n{inspect.getsource(textwrap.indent)}",
    ],
    "summary": [
        f"Summarize this for a beginner, in two paragraphs:\n\n{topics['objects'][:1800]}",
        f"List the main points of this text:\n\n{topics['exceptions'][:1800]}",
        f"Explain in plain words what this documentation says:\n\n{bisect.bisect_left.__doc__}\n\n{topics['truth']}",
    ],
    "writing": [
        "Write a short story about a lighthouse keeper who receives a letter addressed to someone else.",
        "Write the opening of a travel essay about a night train through the mountains.",
        "Write a speech for the retirement of a baker who has fed her village for forty years.",
    ],
}
