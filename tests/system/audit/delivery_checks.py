"""Checks what one tenant sent and received against docs/receiving.md."""

import base64
import hmac
import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

# The name of a check, and the file ID, product, location or values that fail it.
Violation = tuple[str, object]


@dataclass(frozen=True)
class SentFile:
    path: str  # Relative to the destination.
    size: int
    sha256: str  # Unique among all files.
    product: str | None


@dataclass(frozen=True)
class Copy:
    location: str
    version: str  # Changes if the file is replaced.
    sha256: str | None


@dataclass
class DeliveryHistory:
    destination: str
    secret: bytes
    sent_files: dict[str, SentFile] = field(default_factory=dict)  # By file ID.
    copies: list[Copy] = field(default_factory=list)  # Everything that was ever visible in the destination.
    requests: list[Any] = field(default_factory=list)  # The records of webhook_receiver.py, in order.
    logged_ids: set[str] = field(default_factory=set)  # From `releases list --cursor`.
    unlogged_acknowledged_ids: set[str] = field(default_factory=set)
    usage: tuple[int, int] = (0, 0)  # Files and bytes.


def sign_request(secret: bytes, request: Any) -> str:
    message = f"{request['id']}.{request['timestamp']}.{request['body']}".encode()
    return "v1," + base64.b64encode(hmac.digest(secret, message, "sha256")).decode()


def check_copies(history: DeliveryHistory) -> Iterator[Violation]:
    copy_counts = Counter(copy.sha256 for copy in history.copies)
    allowed_copies = set()
    for file_id, sent in history.sent_files.items():
        for prefix in "", f"by-id/{file_id}/":
            allowed_copies.add((f"{history.destination}/{prefix}{sent.path}", sent.sha256))
        if copy_counts[sent.sha256] != 1:
            yield "repeated_copy" if copy_counts[sent.sha256] else "missing_copy", file_id
    for copy in history.copies:
        if (copy.location, copy.sha256) not in allowed_copies:
            yield "wrong_copy", copy.location
    for location, version_count in Counter(copy.location for copy in history.copies).items():
        if version_count > 1:
            yield "replaced_copy", location


def check_events(history: DeliveryHistory) -> Iterator[Violation]:
    event_ids: dict[str, str] = {}  # By file ID or product.
    for request in history.requests:
        if request["signature"] != sign_request(history.secret, request):
            yield "wrong_signature", request["id"]
        event = json.loads(request["body"])
        if event["type"] == "file.delivered":
            subject = event["data"]["file_id"]
            sent = history.sent_files.get(subject)
            if not sent or {event["data"]["sha256"], request["visible_sha256"]} != {sent.sha256}:
                yield "wrong_file_event", subject
        else:
            subject = event["data"]["product"]
            member_ids = {file_id for file_id, sent in history.sent_files.items() if sent.product == subject}
            if set(event["data"]["file_ids"]) != member_ids or not member_ids <= event_ids.keys():
                yield "wrong_product_event", subject
        if event_ids.setdefault(subject, request["id"]) != request["id"]:
            yield "changed_event_id", subject
    if len(set(event_ids.values())) != len(event_ids):
        yield "shared_event_id", event_ids
    products = {sent.product for sent in history.sent_files.values() if sent.product}
    for subject in (history.sent_files.keys() | products) - event_ids.keys():
        yield "missing_event", subject


def check_log(history: DeliveryHistory) -> Iterator[Violation]:
    for file_id in history.logged_ids ^ history.sent_files.keys():
        yield "wrong_log", file_id
    for file_id in history.unlogged_acknowledged_ids:
        yield "receipt_before_log", file_id
    if history.usage != (len(history.sent_files), sum(sent.size for sent in history.sent_files.values())):
        yield "wrong_usage", history.usage


def find_violations(history: DeliveryHistory) -> list[Violation]:
    return [*check_copies(history), *check_events(history), *check_log(history)]
