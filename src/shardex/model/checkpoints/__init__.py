"""Reads a publisher's model directory, and packs it into a manifest."""
