"""The record of a run: what clients sent and received, what the tenant found, and which faults were injected."""

import hashlib
import time
from dataclasses import dataclass, field
from typing import Any

# Enough random bytes to locate a file inside another.
PREFIX_BYTES = 16


@dataclass(frozen=True)
class Event:
    """An operation or observation that took effect at some instant between `start` and `end`.

    kind        outcome
    submit      accepted, refused, conflict, truncated (the client aborted the body) or unknown (no response)
    watch       move or keep: a finished file appeared in a watched directory with that setting
    cancel      confirmed or unknown; likewise for pause and resume
    status      the transfer's state
    final       the same, in the listing at the end of the run
    release     none: the tenant took this file from the store
    manifest    none: `crossflow releases list` printed this file
    disk        none: `hashes` are those of the files in a killed satellite's state directory, or embedded in them
    disk_loss   none: the node lost whatever it wrote between `start` and `end`
    index_loss  none: the node's spool lost its index, or a part of it
    record_loss none: the restoration of a store removed the ledger record of `key`
    fault       the kind of fault
    mistake     the kind of an operator's mistake
    spool       none: `size` is the spool's usage at the end of the run
    anomaly     a description of a response or process exit that the manual does not allow
    """

    kind: str
    outcome: str = ""
    node: str = ""
    key: str = ""  # TENANT/FILE_ID, or empty if the product chooses the ID.
    name: str = ""  # Unique to one file ID.
    sha256: str = ""
    size: int = 0
    hashes: tuple[str, ...] = ()
    prefix: str = ""  # The first PREFIX_BYTES of a submitted file, in hexadecimal.
    start: float = field(default_factory=time.monotonic)
    end: float = field(default_factory=time.monotonic)


# Threads only append to it, which is atomic.
History = list[Event]


def compute_hash(contents: bytes) -> str:
    return hashlib.sha256(contents).hexdigest()


def find_embedded_hashes(container: bytes, submissions: History) -> set[str]:
    """Returns the hashes of the submitted files whose contents are a part of `container`."""
    hashes = set()
    for submission in submissions:
        prefix = bytes.fromhex(submission.prefix)
        offset = container.find(prefix) if len(prefix) == PREFIX_BYTES else -1
        while offset >= 0:
            if compute_hash(container[offset:offset + submission.size]) == submission.sha256:
                hashes.add(submission.sha256)
            offset = container.find(prefix, offset + 1)
    return hashes


def select_events(history: History, *kinds: str) -> History:
    return [event for event in history if event.kind in kinds]


def format_key(transfer: Any) -> str:
    return f"{transfer['tenant']}/{transfer['file_id']}"


def make_status_event(kind: str, node: str, transfer: Any, start: float) -> Event:
    name, sha256, size = transfer["name"], transfer["sha256"], transfer["size_bytes"]
    return Event(kind, transfer["state"], node, format_key(transfer), name, sha256, size, start=start)
