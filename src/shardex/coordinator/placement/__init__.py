"""Decides which member holds which block."""
