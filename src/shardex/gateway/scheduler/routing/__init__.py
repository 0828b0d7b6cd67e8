"""Which members serve a request, and over which edges."""
