"""The runtime that every role shares."""
