"""The cold-start storm benchmark: many members fetch one file at once."""
