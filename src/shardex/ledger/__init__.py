"""Receipts and double-entry credit rules."""
