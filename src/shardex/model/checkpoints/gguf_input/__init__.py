"""GGUF files as a publisher's input.

`gguf_directory.py` writes a Hugging Face directory's small files, and a link to the GGUF file in place of the weights.
`tensors.py` reads that file under the Hugging Face names, on demand, so the weights are never copied.
"""
