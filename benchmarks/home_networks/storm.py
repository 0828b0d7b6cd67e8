"""Runs `shardex bench storm` with each joiner at its own site, and prints the report as JSON.

python -m benchmarks.home_networks.storm preserving=12
python -m benchmarks.home_networks.storm public=4 preserving=12 random=4
"""

import argparse
import subprocess
import sys

from benchmarks.home_networks.topology import Internet, enter_isolation, get_public_address, parse_site_counts

COMMAND = [sys.executable, "-m", "shardex", "bench"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sites", nargs="+", metavar="KIND=COUNT")
    parser.add_argument("--shards", type=int, default=30)
    parser.add_argument("--shard-bytes", type=int, default=1 << 20)
    parser.add_argument("--upload-bytes-per-s", type=int, default=1 << 20)
    arguments = parser.parse_args()
    enter_isolation()
    internet, kinds = Internet(lambda *_: 0.02), parse_site_counts(arguments.sites)
    sites = [internet.add_site(kind) for kind in kinds]
    internet.start()
    options = {
        "joiners": len(sites),
        "remote-joiners": len(sites),
        # The controller selects these at random. In a mixture, all listen, and a router makes that fail.
        "outbound-only": 0 if "public" in kinds else len(sites),
        "shards": arguments.shards,
        "shard-bytes": arguments.shard_bytes,
        "upload-bytes-per-s": arguments.upload_bytes_per_s,
        "warm-up-s": 1,
        "host": get_public_address(0),
        "port": 8500,
        "secret": "secret",
    }
    storm = subprocess.Popen([*COMMAND, "storm", "--json", *(f"--{name}={value}" for name, value in options.items())])
    for site in sites:
        joiner_options = f"--controller={options['host']}:8500", "--secret=secret", f"--host={site.local_address}"
        subprocess.Popen([*site.host, *COMMAND, "storm-joiners", *joiner_options])
    sys.exit(storm.wait())


if __name__ == "__main__":
    main()
