"""A seeded simulation, in virtual time, of the production check policy, draw, probation, window and witness periods.

Transport, routing, judges and the ledger are models. benchmarks/audit_policy.py runs it at length.
"""
