"""The client side of held streams, and `shardex proxy`, which gives it to clients that do not resume."""
