"""A short run of audit_promises.py, and a violating history for each of its checks."""

from dataclasses import replace

import pytest

from audit.checks import FILE_CHECKS, find_violations
from audit.command_checks import find_command_violations
from audit.command_run import record_command_run
from audit.fault_run import record_fault_run, record_mistake_run
from audit.history import PREFIX_BYTES, Event, History, compute_hash, find_embedded_hashes, select_events
from audit.share_run import MIN_SHARE_RATIO, compute_share_ratios
from local_fleet import LocalFleet


def make_event(kind: str, outcome: str = "", sha256: str = "original") -> Event:
    return Event(kind, outcome, "source", "imaging/id", "scene.raw", sha256, 100_000)


def order_events(events: History) -> History:
    return [replace(event, start=index, end=index + 0.5) for index, event in enumerate(events, 1)]


ACCEPTED = make_event("submit", "accepted")
RELEASED = [make_event("release"), make_event("manifest")]
DELIVERED = [*RELEASED, make_event("final", "acknowledged")]
CANCELLED = make_event("final", "cancelled")
INDEX_LOSS = Event("index_loss", node="source")
RECORD_LOSS = Event("record_loss", key="imaging/id")
VIOLATIONS = [
    ("early_acknowledgement", [ACCEPTED, make_event("status", "acknowledged"), *DELIVERED]),
    ("early_deletion", [ACCEPTED, Event("disk", node="source"), *DELIVERED]),
    ("lost_file", [ACCEPTED]),
    ("lost_file", [ACCEPTED, Event("disk_loss", node="source")]),
    ("lost_file", [ACCEPTED, make_event("submit", "accepted", "other"), *DELIVERED]),
    ("lost_file", [make_event("watch", "move")]),
    ("lost_file", [ACCEPTED, INDEX_LOSS]),
    ("stalled_file", [ACCEPTED, make_event("final", "sending")]),
    ("wrong_release", [make_event("submit", "unknown", "other"), *RELEASED]),
    ("wrong_release", [make_event("submit", "refused"), *RELEASED]),
    ("wrong_release", [make_event("submit", "truncated"), *RELEASED]),
    ("repeated_release", [ACCEPTED, *DELIVERED, make_event("release")]),
    ("repeated_release", [ACCEPTED, *DELIVERED, replace(RECORD_LOSS, key="imaging/other"), make_event("release")]),
    ("repeated_release", [ACCEPTED, *DELIVERED, RECORD_LOSS, make_event("release"), make_event("release")]),
    ("wrong_cancellation", [ACCEPTED, CANCELLED]),
    ("wrong_cancellation", [ACCEPTED, make_event("cancel", "confirmed"), CANCELLED, *RELEASED]),
    ("wrong_conflict", [ACCEPTED, make_event("final", "conflict")]),
    ("reverted_state", [ACCEPTED, *DELIVERED, make_event("status", "queued")]),
    ("reverted_state", [ACCEPTED, make_event("pause", "confirmed"), make_event("status", "sending"), *DELIVERED]),
    ("reverted_state", [ACCEPTED, make_event("cancel", "confirmed"), make_event("status", "queued"), CANCELLED]),
    ("reverted_state", [ACCEPTED, *DELIVERED, ACCEPTED, make_event("status", "failed")]),
    ("reverted_state", [make_event("watch", "keep"), *DELIVERED, make_event("status", "queued")]),
    ("reverted_state", [ACCEPTED, make_event("pause", "confirmed"), INDEX_LOSS, make_event("status", "sending"),
                        *DELIVERED]),
    ("wrong_manifest", [make_event("submit", "unknown"), make_event("manifest")]),
    ("spool_leak", [ACCEPTED, *DELIVERED, Event("spool", node="source", size=1)]),
    ("anomaly", [Event("anomaly", "exit code -11")]),
]


@pytest.mark.parametrize("expected_check, events", VIOLATIONS)
def test_violation_fails_only_its_check(expected_check: str, events: History) -> None:
    assert list(find_violations(order_events(events))) == [expected_check]


def test_embedded_file_is_found_only_if_it_is_intact() -> None:
    contents = bytes(range(100))
    submission = Event("submit", sha256=compute_hash(contents), size=100, prefix=contents[:PREFIX_BYTES].hex())
    assert find_embedded_hashes(contents[:50] + contents + b"padding", [submission]) == {submission.sha256}
    assert find_embedded_hashes(contents[:-1] + b"padding", [submission]) == set()


def test_every_check_has_a_violation() -> None:
    assert set(FILE_CHECKS) <= {check for check, _ in VIOLATIONS}


UPLOAD = Event("upload", "confirmed", key="first", size=1)
EFFECT = Event("effect", size=1)
SUCCEEDED = Event("command", "succeeded", "ground", "first")
LOGGED = [Event("release", key="imaging/id"), Event("logged", key="imaging/id")]


@pytest.mark.parametrize("expected_check, events", [
    ("wrong_command_state", [UPLOAD, SUCCEEDED]),
    ("wrong_command_state", [UPLOAD, replace(SUCCEEDED, outcome="withdrawn")]),
    ("wrong_command_state", [UPLOAD, Event("withdraw", key="first"), EFFECT, replace(SUCCEEDED, outcome="withdrawn")]),
    ("wrong_command_state", [UPLOAD, EFFECT, SUCCEEDED, Event("command", "succeeded", "ground-1", "other")]),
    ("repeated_command", [UPLOAD, EFFECT, EFFECT, SUCCEEDED]),
    ("reordered_command", [UPLOAD, Event("effect", size=2), EFFECT, SUCCEEDED]),
    ("wrong_ledger_outcome", [make_event("cancel", "cancelled"), *LOGGED]),
    ("wrong_ledger_outcome", [make_event("cancel", "released")]),
    ("lost_file", [ACCEPTED]),
    ("wrong_log", LOGGED[:1]),
    ("wrong_log", LOGGED + LOGGED[1:]),
])
def test_command_violation_fails_only_its_check(expected_check: str, events: History) -> None:
    assert list(find_command_violations(events)) == [expected_check]


def test_equal_rates_violate_unequal_shares() -> None:
    ratios = compute_share_ratios(dict.fromkeys(["large", "small", "reserved"], 36_000_000))
    assert ratios["small"] < MIN_SHARE_RATIO < ratios["large"]


def test_promises_hold_under_faults(fleet: LocalFleet) -> None:
    history = record_fault_run(fleet, seed=1, duration_s=15, fault_interval_s=3)
    assert find_violations(history) == {}
    assert len(select_events(history, "release")) >= 20
    assert {fault.node for fault in select_events(history, "fault")} == set(fleet.nodes)


def test_promises_hold_after_mistakes(fleet: LocalFleet) -> None:
    history = record_mistake_run(fleet, seed=1, fault_interval_s=5)
    assert find_violations(history) == {}
    assert len(select_events(history, "release")) >= 20


def test_commands_and_the_release_log_hold_under_faults(fleet: LocalFleet) -> None:
    history = record_command_run(fleet, seed=1, duration_s=10, fault_interval_s=5)
    assert find_command_violations(history) == {}
    assert select_events(history, "effect") and select_events(history, "release")
