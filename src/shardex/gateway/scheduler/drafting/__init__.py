"""Guesses the next tokens of a request, so that the chain can check several at once."""
