"""A seeded simulation, in virtual time, of the production audit policy, billing, pricing and ledger state.

Transport, routing, judges, the request loop and the store are models. benchmarks/audit_policy.py runs it at length.
"""
