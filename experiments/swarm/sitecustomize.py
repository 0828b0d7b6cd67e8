"""Replaces parts of the swarm in every process of a storm. See README.md."""

import os
import random
import ssl
import sys
from pathlib import Path


def use_random_chunk():
    """Ignore rarity."""
    from shardex.swarm import scheduler

    def select_random(candidate_mask, peer_masks):
        return 1 << random.choice(list(scheduler.iterate_indices(candidate_mask)))

    scheduler.select_rarest = select_random


def use_sequential_chunk():
    """Offer the lowest index that a peer lacks."""
    from shardex.swarm import scheduler

    scheduler.select_rarest = lambda candidate_mask, peer_masks: candidate_mask & -candidate_mask


def use_random_peer():
    from shardex.swarm import scheduler

    scheduler._select_link = random.choice


def use_most_deprived_peer():
    from shardex.swarm import scheduler

    scheduler._select_link = lambda links: min(links, key=lambda link: link.peer_mask.bit_count())


def use_two_choices():
    from shardex.swarm import scheduler

    scheduler._select_link = lambda links: min(random.choices(links, k=2), key=lambda link: link.peer_mask.bit_count())


def use_peer_first():
    """Choose the most deprived peer that can use a chunk, and only then its rarest chunk."""
    from shardex.swarm import scheduler, uploader

    def select_offer(transfer, ready_links, is_origin, now_s):
        if is_origin:
            return scheduler.select_offer(transfer, ready_links, is_origin, now_s)
        for link in sorted(ready_links, key=lambda link: link.peer_mask.bit_count()):
            if offer := scheduler.select_offer(transfer, [link], is_origin, now_s):
                return offer
        return None

    uploader.select_offer = select_offer


def use_generous_origin():
    """The origin serves as any member does."""
    from shardex.swarm import scheduler

    scheduler._withhold_seen_chunks = lambda *_: None


def use_single_candidate():
    from shardex.swarm import scheduler

    scheduler.MAX_CANDIDATE_COUNT = 1


def use_request_queue():
    """Commit chunks as soon as a link's window is open and queue them for the limit, as pipelined requests do."""
    from shardex.swarm.uploader import Uploader

    def send_offers(self):
        while self._changed_transfers:
            if not self._send_offer(transfer := next(iter(self._changed_transfers))):
                self._changed_transfers.remove(transfer)

    def reconsider(self, transfer):
        self._changed_transfers.add(transfer)
        self._trigger.schedule()

    Uploader._send_offers, Uploader.reconsider = send_offers, reconsider


def use_page_cache():
    from shardex.cache import stored_shard

    stored_shard.MIN_DIRECT_SHARD_SIZE_BYTES = 1 << 62


def use_small_pages():
    import mmap

    del mmap.MADV_HUGEPAGE


def use_single_chunk_batches():
    from shardex.swarm import limits

    limits.MAX_BATCH_CHUNK_COUNT = 1


def use_wide_window():
    """16 chunks per link. A node without this variant closes such a link."""
    from shardex.swarm import limits, messages, stream

    messages.MAX_WINDOW_COUNT = limits.MAX_WINDOW_COUNT = 16
    limits.SHARED_WINDOW_COUNT, stream.MAX_UNSENT_SIZE_BYTES = 24, 32 << 20


def use_no_underreplication_repeats():
    from shardex.swarm import scheduler

    scheduler.UNDERREPLICATION_FACTOR = 1000


def use_executor():
    """Run chunk operations with run_in_executor."""
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    from shardex.swarm.workers import WorkerPool

    executor = ThreadPoolExecutor(3)
    WorkerPool.run = lambda self, *call: asyncio.get_running_loop().run_in_executor(executor, *call)


def use_tls():
    """Carry every link inside mutual TLS 1.3."""
    import uvloop

    from shardex.node.directory import NodeDirectory
    from shardex.swarm.stream import FrameStream
    from shardex.transport.tls import create_context

    def get_context(is_server) -> ssl.SSLContext:
        return create_context(NodeDirectory(Path(sys.argv[1])).load_credentials(), is_server)

    create_server, create_connection = uvloop.Loop.create_server, uvloop.Loop.create_connection

    def create_tls_server(loop, factory, *arguments, **keywords):
        is_link = getattr(factory, "__name__", "") == "_accept_stream"
        return create_server(loop, factory, *arguments, ssl=get_context(True) if is_link else None, **keywords)

    def create_tls_connection(loop, factory, *arguments, **keywords):
        is_link = "_open_stream" in getattr(factory, "__qualname__", "")
        return create_connection(loop, factory, *arguments, ssl=get_context(False) if is_link else None, **keywords)

    def attach_transport(self, transport):
        self._transport = transport

    async def drain(self):
        """The TLS layer has copied the payload; wait only for flow control."""
        await self._is_flushed.wait()

    uvloop.Loop.create_server, uvloop.Loop.create_connection = create_tls_server, create_tls_connection
    FrameStream.connection_made, FrameStream.drain = attach_transport, drain
    FrameStream.pause_writing = lambda self: self._is_flushed.clear()


if "shardex.testing.storm.node_main" in sys.orig_argv:
    for name in filter(None, os.environ.get("SWARM_VARIANT", "").split(",")):
        globals()[f"use_{name}"]()
