"""Typed tables of the co-op in the store."""
