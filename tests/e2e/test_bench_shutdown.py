import psutil

from tests.support import start_shardex, wait_until


async def test_clients_end_when_the_benchmark_is_killed(shared_cluster):
    arguments = ("--cluster", shared_cluster.cluster_path, "--rate", 1, "--duration-s", 600)
    with start_shardex("bench", "inference", *arguments) as process:
        children = psutil.Process(process.pid).children
        await wait_until(lambda: any(child.net_connections("tcp") for child in children()))
        processes = children()
        process.kill()
    try:
        await wait_until(lambda: not any(map(is_alive, processes)), 20)
    finally:
        for child in filter(is_alive, processes):
            child.kill()


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
