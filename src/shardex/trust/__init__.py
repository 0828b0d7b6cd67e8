"""Identities, certificates, revocations and trust leases."""
