"""Admission control: what is admitted finishes on time, and the rest is refused at once."""
