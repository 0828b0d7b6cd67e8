"""Typed messages over mutual TLS."""
