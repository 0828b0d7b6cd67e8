"""GGUF files as a publisher's input.

`directory.py` writes the small files of a Hugging Face directory, with a link to the GGUF file in place of the weights.
`tensors.py` reads that file under the Hugging Face names, on demand, so the weights are never copied.
"""
