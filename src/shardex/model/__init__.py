"""The mathematics of Llama blocks."""
