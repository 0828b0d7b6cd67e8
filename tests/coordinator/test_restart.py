"""Members when every coordinator restarts at once."""

import asyncio

import pytest

MEMBER_COUNT = 12


@pytest.mark.xfail(
    raises=AssertionError,
    reason="coordinator-restart-expires-leases: one member's second handshake can precede another's first",
)
async def test_one_handshake_per_member_reconnects_every_member(create_plane, monkeypatch):
    """The handshakes that coordinators can complete within a lease are limited, here to MEMBER_COUNT."""
    plane = await create_plane(2)
    members = [await plane.start_node(f"member-{index}") for index in range(MEMBER_COUNT)]
    handshake_slots = asyncio.Semaphore(0)

    def count_connections():
        return [len(member.link.pool.connections) for member in members]

    async def wait_for_connections(total_count):
        async with asyncio.timeout(60):  # TimeoutError is no expected failure.
            while sum(count_connections()) != total_count:
                await asyncio.sleep(0.05)

    await wait_for_connections(2 * MEMBER_COUNT)
    for member in members:

        async def connect_in_turn(*arguments, connect=member.endpoint.connect):
            await handshake_slots.acquire()
            return await connect(*arguments)

        monkeypatch.setattr(member.endpoint, "connect", connect_in_turn)
    for index in range(2):
        await plane.stop_node(f"coordinator-{index}")
    await wait_for_connections(0)
    for index in range(2):
        await plane.start_coordinator(index)
    for _ in members:
        handshake_slots.release()
    await wait_for_connections(MEMBER_COUNT)
    assert count_connections() == [1] * MEMBER_COUNT
