"""Decodes the registry's log, as docs/log-format.md specifies it."""

import base64
import bisect
import functools
import hashlib
import io
from collections import defaultdict
from typing import NamedTuple

from blake3 import blake3

SEAL, ENROLL_OWNER, ENROLL_MEMBER, KEY_SET = b"\1", b"\2\0", b"\2\1", b"\2\2"
UPDATE_ROOT, ANNOUNCE, REQUEST = b"\2\3", b"\2\4", b"\2\6"
ACTIONS = {7: "reset", 10: "fraud", 12: "fraud", 18: "create_pin", 19: "remove_pin", 22: "fraud"}


class PostcardReader(io.BytesIO):
    def read_varint(self):
        [byte] = self.read(1)
        return byte if byte < 128 else byte - 128 + (self.read_varint() << 7)

    def read_bytes(self):
        return self.read(self.read_varint())

    def read_varints(self):
        return [self.read_varint() for _ in range(self.read_varint())]


class Root(NamedTuple):
    log_index: int
    version: int
    previous_digest: str
    row_count: int
    attribute_count: int
    retracted_count: int
    purged_count: int
    digest: str
    # Whether no root since a reset, up to this one, has every announced attribute
    is_void: bool


def hash_children(left, right):
    return hashlib.sha256(b"\1" + left + right).digest()


def split_leaves(bundles):
    reader, leaves = io.BytesIO(bundles), []
    while length := reader.read(2):
        leaves.append(reader.read(int.from_bytes(length)))
    return leaves


class RegistryLog:
    def __init__(self, leaves, network_id):
        self.leaves, self.network_id = leaves, network_id
        self.levels = [[hashlib.sha256(b"\0" + leaf).digest() for leaf in leaves]]
        while len(hashes := self.levels[-1]) > 1:
            self.levels.append(list(map(hash_children, hashes[::2], hashes[1::2])))
        self.roots, self.announcements = defaultdict(list), defaultdict(dict)
        # The log index and the subject of each action.
        self.actions, self.seal_times = defaultdict(list), {}
        entry = b""
        for index, leaf in enumerate(leaves):
            entry += leaf[2:]
            if not leaf[1]:
                self.decode_entry(index, entry)
                entry = b""

    def decode_entry(self, index, entry):
        kind = SEAL if entry.startswith(SEAL) else entry[:2]
        reader = PostcardReader(entry[len(kind) :])
        if kind == SEAL:
            reader.read(32)
            reader.read(32 * reader.read_varint())
            self.seal_times[index + 1] = reader.read_varint() / 1000
        elif kind == UPDATE_ROOT:
            owner_id = reader.read_varint()
            self.roots[owner_id].append(self.decode_root(index, owner_id, reader))
        elif kind == ANNOUNCE:
            owner_id, _ = reader.read_varint(), reader.read(32)
            self.announcements[owner_id].setdefault(reader.read_bytes().decode(), index)
        elif kind == REQUEST:
            reader.read(32), reader.read_varint()
            action = ACTIONS.get(reader.read_varint())
            subject = (
                reader.read_bytes().decode() if action == "create_pin" else reader.read_varint()
            )
            self.actions[action].append((index, subject))
        elif kind == ENROLL_OWNER:
            owner_id, sequence = reader.read_varint(), reader.read_varint()
            self.actions["rotate" if sequence else "enroll_owner"].append((index, owner_id))
        elif kind == ENROLL_MEMBER:
            reader.read_varint(), reader.read_varint(), reader.read(32)
            # `is_revoked` is the last byte before the signature.
            action = "revoke" if entry[-65] else "enroll"
            self.actions[action].append((index, reader.read_bytes().decode()))
        elif kind == KEY_SET:
            self.actions["key_set"].append((index, self.decode_key_set(reader)))

    def decode_key_set(self, reader):
        if reader.read_varint() >> 32:  # The rotations of the steward's key, and their signatures
            for _ in range(reader.read_varint()):
                reader.read_varint(), reader.read_varint(), reader.read(32)
                reader.read(32 * reader.read_varint() + 1)
            for _ in range(reader.read_varint()):
                reader.read(65 * reader.read_varint())
        _, key_count = reader.read_varint(), reader.read_varint()
        if not key_count:  # The epoch
            reader.read_varint(), reader.read(1)
            key_count = reader.read_varint()
        return {reader.read_bytes().decode(): reader.read(32) for _ in range(key_count)}

    def decode_root(self, index, owner_id, reader):
        assert reader.read(2) == b"\0\4", f"the root at log index {index} is not of format 4"
        version, previous_digest = reader.read_varint(), reader.read(32).hex()
        row_count, _, attribute_count = reader.read_varint(), reader.read(32), reader.read_varint()
        reader.read(32), reader.read_varints()
        retracted_count, purged_count, _ = (reader.read_varint() for _ in range(3))
        if reader.read_varint():  # The compaction in progress
            reader.read(32), reader.read_varint(), reader.read(32)
        reader.read_varints(), reader.read_bytes()
        encoding = b"\x11vfq/owner-root/v1" + self.network_id + reader.getvalue()[: reader.tell()]
        counts = row_count, attribute_count, retracted_count, purged_count
        is_void = (
            self.find_action("reset", owner_id, index) >= 0
            and self.is_reset(owner_id, index)
            and attribute_count < len(self.announcements[owner_id])
        )
        return Root(index, version, previous_digest, *counts, blake3(encoding).hexdigest(), is_void)

    def compute_tree_root(self, size):
        if size in self.seal_times:
            heights = [height for height in range(size.bit_length()) if size >> height & 1]
            subtrees = [self.levels[height][(size >> height) - 1] for height in heights]
            root = functools.reduce(lambda right, left: hash_children(left, right), subtrees)
            return base64.b64encode(root).decode()

    def find_action(self, action, subject, size):
        """Returns the log index of the last such action in a log of `size` leaves, or -1."""
        indexes = [
            index for index, other in self.actions[action] if other == subject and index < size
        ]
        return max(indexes, default=-1)

    def find_root(self, owner_id, size):
        """Returns the owner's last root in a log of `size` leaves, even if no answer may use it."""
        count = bisect.bisect_left(self.roots[owner_id], size, key=lambda root: root.log_index)
        return self.roots[owner_id][count - 1] if count else None

    def is_reset(self, owner_id, size):
        """Returns whether the owner lacks a root that an answer may use."""
        root = self.find_root(owner_id, size)
        reset_index = self.find_action("reset", owner_id, size)
        return not root or root.is_void or reset_index > root.log_index

    def count_rows(self, owner_id, size):
        """Returns the rows that count for coverage: those of the last root without `is_void`."""
        root = self.find_root(owner_id, size)
        while root and root.is_void:
            root = self.find_root(owner_id, root.log_index)
        return root.row_count if root else 0

    def is_suspended(self, owner_id, size):
        return self.find_action("fraud", owner_id, size) > self.find_action("reset", owner_id, size)

    def has_attribute(self, owner_id, name, size):
        root = self.find_root(owner_id, size)
        return bool(root) and name in list(self.announcements[owner_id])[: root.attribute_count]

    def is_holder(self, owner_id, name, size):
        """Like `has_attribute`, but an owner with a void root holds every announced attribute."""
        root = self.find_root(owner_id, size)
        if root and root.is_void:
            return self.announcements[owner_id].get(name, size) < size
        return self.has_attribute(owner_id, name, size)
