"""shardex: verified model shards and spot-checked inference among untrusted peers."""
