"""Verified shard transfer among peers."""
