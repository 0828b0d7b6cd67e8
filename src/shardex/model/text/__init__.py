"""Tokenizers, chat templates and grammars, and the limited processes that run them."""
