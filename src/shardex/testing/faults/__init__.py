"""Fault injection under load, a recorded history, and one checker per promise."""
