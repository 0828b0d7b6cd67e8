"""Runs `python -m shardex`."""

from shardex.cli.main import main

main()
