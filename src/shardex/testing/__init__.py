"""Behaviors, load generators, fault injection and history checkers."""
