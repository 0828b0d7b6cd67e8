"""The launcher of a local co-op."""
