"""Audit rules: rates, draws, scores and verdicts."""
