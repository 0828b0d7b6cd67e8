"""`shardex rotate`: replace a secret that a lost machine held. Neither command contacts a running node."""

import typer

from shardex.cli.options import ClusterOption
from shardex.cluster.description import locate_cluster_file, read_cluster_file, write_cluster_file
from shardex.cluster.operator import Operator
from shardex.node.directory import NodeDirectory
from shardex.store.server.provisioning import rotate_store_credentials

app = typer.Typer(no_args_is_help=True, help="Replace the store's credentials or the co-op's authority.")

_PROVISION_STEP = "Run each service's `shardex provision` command again, copy its directory, and restart it."


@app.command("store-credentials")
def rotate_store(cluster_path: ClusterOption) -> None:
    """Issue new certificates for the store and its clients. The store's data is kept."""
    cluster = rotate_store_credentials(Operator.from_cluster_file(cluster_path).path)
    print("The old credentials are valid until you do the following. Stop all three store nodes, and start them with:")
    print("\n".join(f"  {directory.resolve()}" for directory in cluster.config_directories))
    print(_PROVISION_STEP)


@app.command("authority")
def rotate_authority(cluster_path: ClusterOption) -> None:
    """Replace the key that admits every node. Members and publishers enrol again by themselves."""
    operator, description = Operator.from_cluster_file(cluster_path), read_cluster_file(cluster_path)
    operator.rotate_authority()
    if description.api_authority_pem:
        description.api_authority_pem = operator.api_authority.create_root_pem()
        write_cluster_file(locate_cluster_file(cluster_path), description)
    fingerprint = NodeDirectory(operator.path).compute_authority_fingerprint()
    print(f"New authority: {fingerprint}. Members can compare theirs with `shardex status`.")
    print(f"The old one is valid until you do the following. {_PROVISION_STEP}")
