"""Reads a bbolt file, the database of etcd, and checks the structure of the pages that it visits."""

import os
import struct
from collections.abc import Iterator
from typing import IO, NamedTuple

from shardex.errors import VerificationError

# From bbolt's page.go, db.go and bucket.go. Integers are in the machine's byte order.
_PAGE_HEADER = struct.Struct("=QHHI")  # Page ID, flags, element count, overflow page count.
_META = struct.Struct("=8xI4xQ16xQQQ")  # Page size, root page ID, page count, transaction ID, checksum.
_BRANCH_ELEMENT = struct.Struct("=IIQ")  # Offset of the key from the element, key size, child page ID.
_LEAF_ELEMENT = struct.Struct("=4xIII")  # Offset of the key from the element, key size, value size.
_BUCKET_HEADER = struct.Struct("=Q8x")  # Root page ID; 0 if the bucket's only page follows inline.
_BRANCH_FLAG, _LEAF_FLAG = 1, 2
_MAX_PAGE_SIZE_BYTES = 128 << 20  # A leaf holds at most a few values of the largest transaction.


class BoltRecord(NamedTuple):
    key: bytes
    value: bytes
    value_offset: int  # In the file.


class BoltFile:
    """Raises VerificationError for a damaged structure. No process may be writing to `file`."""

    def __init__(self, file: IO[bytes]) -> None:
        self._descriptor = file.fileno()
        first_meta = self._read_meta(0)
        self._page_size_bytes = first_meta[0]
        _, root_page_id, self._page_count, _, _ = max(
            first_meta, self._read_meta(self._page_size_bytes), key=lambda meta: meta[3]
        )
        self._visited_page_ids: set[int] = set()
        self._buckets = {record.key: record for record in self._iterate_tree(root_page_id, b"", None)}

    def has_bucket(self, name: bytes) -> bool:
        return name in self._buckets

    def iterate_bucket(self, name: bytes) -> Iterator[BoltRecord]:
        """Yield a bucket's records in key order. Each bucket can be read once."""
        bucket = self._buckets.get(name)
        if bucket is None or len(bucket.value) < _BUCKET_HEADER.size:
            raise VerificationError(f"the database lacks bucket={name.decode()}")
        if root_page_id := _BUCKET_HEADER.unpack_from(bucket.value)[0]:
            return self._iterate_tree(root_page_id, b"", None)
        page = bucket.value[_BUCKET_HEADER.size :]
        return self._iterate_page(page, bucket.value_offset + _BUCKET_HEADER.size, b"", None)

    def read_bytes(self, offset: int, size_bytes: int) -> bytes:
        content = os.pread(self._descriptor, size_bytes, offset)
        if len(content) < size_bytes:
            raise VerificationError(f"the database ends before offset={offset + size_bytes}")
        return content

    def _read_meta(self, page_offset: int) -> tuple[int, ...]:
        content = self.read_bytes(page_offset + _PAGE_HEADER.size, _META.size)
        meta, checksum = _META.unpack(content), 0xCBF29CE484222325
        for byte in content[:-8]:  # FNV-1a.
            checksum = (checksum ^ byte) * 0x100000001B3 % 2**64
        if checksum != meta[-1]:
            raise VerificationError(f"the database's meta page at offset={page_offset} does not match its checksum")
        return meta

    def _iterate_tree(self, page_id: int, start_key: bytes, stop_key: bytes | None) -> Iterator[BoltRecord]:
        if page_id >= self._page_count:
            raise VerificationError(f"the database has no page_id={page_id}")
        offset = page_id * self._page_size_bytes
        stored_id, _, element_count, overflow_count = _PAGE_HEADER.unpack(self.read_bytes(offset, _PAGE_HEADER.size))
        page_ids = range(page_id, page_id + 1 + overflow_count)
        size_bytes = len(page_ids) * self._page_size_bytes
        is_valid = stored_id == page_id and size_bytes <= _MAX_PAGE_SIZE_BYTES
        # Only a root, which has no start key, may be empty.
        if not is_valid or not self._visited_page_ids.isdisjoint(page_ids) or (start_key and not element_count):
            raise VerificationError(f"the database's page_id={page_id} has an invalid header")
        self._visited_page_ids.update(page_ids)
        return self._iterate_page(self.read_bytes(offset, size_bytes), offset, start_key, stop_key)

    def _iterate_page(self, page: bytes, offset: int, start_key: bytes, stop_key: bytes | None) -> Iterator[BoltRecord]:
        try:
            is_leaf, elements = _parse_page(page)
        except (struct.error, ValueError) as error:
            raise VerificationError(f"the database's page at offset={offset} is malformed: {error}") from None
        keys = [element[0] for element in elements]
        if keys and (keys != sorted(set(keys)) or keys[0] < start_key or (stop_key and keys[-1] >= stop_key)):
            raise VerificationError(f"the database's page at offset={offset} has keys out of order")
        for (key, location, size_bytes), next_key in zip(elements, [*keys[1:], stop_key], strict=False):
            if is_leaf:
                yield BoltRecord(key, page[location : location + size_bytes], offset + location)
            else:
                yield from self._iterate_tree(location, key, next_key)


def _parse_page(page: bytes) -> tuple[bool, list[tuple[bytes, int, int]]]:
    """Return whether `page` is a leaf, and each element's key, value offset or child page ID, and value size."""
    _, flags, element_count, _ = _PAGE_HEADER.unpack_from(page)
    if flags not in (_BRANCH_FLAG, _LEAF_FLAG):
        raise ValueError(f"flags={flags}")
    elements = []
    # Keys and values follow the elements without gaps, which confirms the count, offsets and sizes.
    data_offset = _PAGE_HEADER.size + element_count * _LEAF_ELEMENT.size
    for element_offset in range(_PAGE_HEADER.size, data_offset, _LEAF_ELEMENT.size):
        if flags == _LEAF_FLAG:
            key_offset, key_size_bytes, value_size_bytes = _LEAF_ELEMENT.unpack_from(page, element_offset)
            location = data_offset + key_size_bytes
        else:
            key_offset, key_size_bytes, location = _BRANCH_ELEMENT.unpack_from(page, element_offset)
            value_size_bytes = 0
        elements.append((page[data_offset : data_offset + key_size_bytes], location, value_size_bytes))
        if element_offset + key_offset != data_offset:
            raise ValueError(f"key_offset={element_offset + key_offset}; expected {data_offset}")
        data_offset += key_size_bytes + value_size_bytes
    if data_offset > len(page) or any(page[data_offset : data_offset + _LEAF_ELEMENT.size]):  # Zeros fill the rest.
        raise ValueError(f"its data does not end at offset={data_offset}")
    return flags == _LEAF_FLAG, elements
