"""The half of a gateway that owns the connections of clients: the HTTP API, text and delivery."""
