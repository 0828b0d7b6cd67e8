"""The protocol that runs a request through a chain of blocks."""
