"""The half of a gateway that runs requests on members, and checks and records their jobs."""
