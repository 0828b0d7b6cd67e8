"""The crash-safe shard cache."""
