"""The wire formats of the generation routes: completions and chat, Responses, and Messages."""
