"""The ledger in the store: commit, settlement and queries."""
