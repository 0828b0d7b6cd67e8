"""Linearizable key-value stores."""
