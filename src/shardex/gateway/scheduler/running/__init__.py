"""Running a request through a chain, and pricing it."""
