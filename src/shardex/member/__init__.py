"""The member role."""
