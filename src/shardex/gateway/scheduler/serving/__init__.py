"""Serves the token streams of all front ends."""
