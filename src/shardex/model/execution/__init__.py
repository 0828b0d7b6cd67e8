"""Runs a block: its weights, layers, KV caches and output head."""
