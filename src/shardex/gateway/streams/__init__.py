"""The protocol between a front end and a scheduler. It is all that the two halves of a gateway share."""
