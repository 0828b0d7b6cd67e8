"""Signed, content-addressed descriptions of models."""
