"""Checks shardex's promises from what clients see. See README.md in this directory."""
