"""A store node: etcd behind a start-up guard."""
