"""Drawing committed jobs, and checking them."""
