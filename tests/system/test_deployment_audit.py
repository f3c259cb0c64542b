"""Each check of audit_deployment.py accepts a correct record, and fails for a doctored one."""

import copy
from datetime import UTC, datetime

import pytest

from audit.deployment.checks import CHECKS, find_violations


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def make_file(tenant, name):
    return {"tenant": tenant, "file_id": name, "name": name, "size": 5, "sha256": f"hash of {name}"}


def make_transfer(file, state):
    return file | {"state": state, "manifest_hash": f"manifest of {file['name']}", "accepted_time": format_time(1)}


def make_manifest(file):
    return make_transfer(file, "released") | {"release_time": format_time(10), "location": f"/store/{file['name']}"}


def make_event(kind, time, *objects, **fields):
    return {"kind": kind, "start": time, "end": time + 0.5, "node": "sat", "status": 200, "objects": objects} | fields


def make_webhook(time, event_type, data):
    return make_event("webhook", time, id=f"{event_type} ID", type=event_type, data=data, is_signed=True,
                      is_accepted=True)


DELIVERED, TAKEN, CANCELLED = make_file("radar", "a"), make_file("weather", "b"), make_file("radar", "c")
COMMAND = {"id": "1", "state": "succeeded", "is_confirmed": True, "ledger_outcome": "cancelled"}
MANIFESTS = [make_manifest(DELIVERED), make_manifest(TAKEN)]
RECEIPTS = [make_transfer(DELIVERED, "acknowledged"), make_transfer(TAKEN, "acknowledged")]
RECORD = {
    "send": make_event("send", 1, make_transfer(DELIVERED, "queued"), files=[DELIVERED], product="p"),
    "watch": make_event("watch", 1, files=[TAKEN]),
    "cancelled_send": make_event("send", 1, make_transfer(CANCELLED, "queued"), files=[CANCELLED]),
    "command": make_event("command", 2, COMMAND, action="cancel", key="radar/c"),
    "result": make_event("result", 3, COMMAND, id="1"),
    "open_files": make_event("open_files", 5, keys=["radar/a"],
                             satellites=[{"node": "sat", "complete_time": format_time(4)}]),
    "events": make_event("events", 11, *RECEIPTS),
    "lookup": make_event("lookup", 12, MANIFESTS[0], key="radar/a"),
    "progress": make_event("progress", 12, {"state": "cancelled"}, key="radar/c"),
    "cursor": make_event("cursor", 12, MANIFESTS[0], reader="radar"),
    "delivery": make_event("copy", 13, tenant="radar", name="inbox/p/a", sha256="hash of a", is_delivery=True),
    "publication": make_event("copy", 13, tenant="weather", name="weather/b/b", sha256="hash of b", is_delivery=False,
                              key="weather/b"),
    "file_event": make_webhook(14, "file.delivered", MANIFESTS[0]),
    "product_event": make_webhook(15, "product.completed", {"product": "p"}),
    "releases": make_event("final_releases", 30, *MANIFESTS),
    "fetch": make_event("fetch", 30, {"name": "a", "sha256": "hash of a"}, file_ids=[]),
    "verify": make_event("verify", 30, DELIVERED | {"verified": True}, error=""),
    "usage": make_event("usage", 30, *({"tenant": name, "file_count": 1, "size_bytes": 5}
                                       for name in ("radar", "weather"))),
    "commands": make_event("final_commands", 30, {"commands": [COMMAND]}),
    "transfers": make_event("final_transfers", 30, *RECEIPTS, make_transfer(CANCELLED, "cancelled")),
    "end": make_event("end", 40, two_copy_tenant="radar"),
}
DESTRUCTION = make_event("store_removal", 20, location="/store", reason="destroyed")
ROLLBACK = make_event("rollback", 14)


def change_event(name, **fields):
    return {name: RECORD[name] | fields}


def repeat_event(name, **fields):
    return {"repetition": RECORD[name] | {"start": 20, "end": 21} | fields}


def add_events(*events):
    return dict(enumerate(events))


COMBINED_LOSS = DESTRUCTION, make_event("rollback", 20)
FORGOTTEN_RELEASE = (change_event("releases", objects=MANIFESTS[:1]) | add_events(*COMBINED_LOSS)
                     | repeat_event("lookup", start=12, key="weather/b", objects=MANIFESTS[1:]))
VIOLATIONS = [
    ("lost_files", change_event("transfers", objects=RECEIPTS)),
    ("lost_files", add_events(make_event("watch", 1, files=[make_file("weather", "d")]))),
    ("lost_files", add_events(make_event("send", 1, files=[make_file("radar", "d")], is_input_removed=True))),
    ("stalled_files", change_event("transfers", objects=[*RECEIPTS, make_transfer(CANCELLED, "cancelling")])),
    ("false_receipts", change_event("events", start=8, end=9)),
    ("false_receipts", change_event("events", objects=[make_transfer(CANCELLED, "acknowledged")])),
    ("false_receipts", change_event("send", arguments=["--wait"])),
    ("wrong_contents", change_event("delivery", sha256="partial")),
    ("wrong_contents", change_event("delivery", tenant="imaging")),
    ("wrong_contents", change_event("send", status=507, objects=[])),
    ("wrong_contents", change_event("fetch", objects=[{"name": "a", "sha256": "partial"}])),
    ("repeated_releases", repeat_event("publication")),
    ("repeated_releases", change_event("lookup", objects=[MANIFESTS[0] | {"release_time": format_time(9)}])),
    ("repeated_releases", change_event("releases", objects=MANIFESTS * 2)),
    ("forgotten_releases", change_event("releases", objects=MANIFESTS[1:])),
    ("forgotten_releases", change_event("releases", objects=MANIFESTS[:1])),
    ("forgotten_releases", change_event("releases", objects=MANIFESTS[1:]) | add_events(*COMBINED_LOSS)),
    ("unreported_gaps", FORGOTTEN_RELEASE),
    ("wrong_answers", change_event("lookup", status=404, objects=[{"error": {}}])),
    ("wrong_answers", change_event("progress", objects=[{"state": "released"}])),
    ("wrong_answers", change_event("progress", key="radar/a", start=2)),
    ("missing_copies", {"publication": DESTRUCTION}),
    ("repeated_copies", repeat_event("delivery")),
    ("repeated_copies", repeat_event("delivery") | add_events(make_event("rollback", 5))),
    ("repeated_copies", repeat_event("delivery") | add_events(make_event("rollback", 18))),
    ("repeated_copies", repeat_event("delivery") | add_events(make_event("stale_catalog", 20))),
    ("needless_interventions", add_events(make_event("intervention", 25, name="a", is_bucket=False))),
    ("wrong_losses", add_events(make_event("losses", 30, TAKEN, error=""))),
    ("wrong_losses", add_events(DESTRUCTION, make_event("losses", 30, DELIVERED, error=""))),
    ("wrong_final_states", change_event("command", action="priority")),
    ("wrong_final_states", change_event("events", objects=[make_transfer(CANCELLED, "evicted")])),
    ("wrong_final_states", change_event("events", objects=[make_transfer(DELIVERED, "conflict")])),
    ("wrong_final_states", change_event("command", action="priority")
     | add_events(make_event("status", 4, make_transfer(CANCELLED, "conflict")),
                  make_event("cancel", 5, action="cancel_conflict", key="radar/c"))),
    ("wrong_ledger_outcomes", change_event("command", key="radar/a")),
    ("lost_commands", change_event("commands", objects=[{"commands": []}])),
    ("lost_commands", change_event("commands", objects=[{"commands": [COMMAND | {"state": "failed"}]}])),
    ("lost_commands", change_event("result", status=404, objects=[])),
    ("wrong_cursors", change_event("cursor", objects=[])),
    ("wrong_cursors", change_event("cursor", objects=MANIFESTS)),
    ("wrong_cursors", repeat_event("cursor")),
    ("wrong_webhooks", change_event("file_event", is_signed=False)),
    ("wrong_webhooks", change_event("product_event", is_accepted=False)),
    ("wrong_webhooks", change_event("product_event", start=2)),
    ("wrong_webhooks", repeat_event("file_event", id="other")),
    ("wrong_webhooks", add_events(make_webhook(20, "file.cancelled", DELIVERED))),
    ("unlisted_acceptances", change_event("open_files", keys=[])),
    ("failed_reads", change_event("verify", status=0)),
    ("failed_reads", change_event("fetch", objects=[])),
    ("wrong_usage", change_event("usage", objects=[])),
    ("undocumented_results", add_events(make_event("exit", 5, name="ground-0", code=1))),
    ("undocumented_results", add_events(make_event("exit", 5, name="deliver-radar", code=-11))),
    ("undocumented_results", change_event("progress", status=500)),
    ("timeouts", add_events(make_event("timeout", 5))),
    ("incomplete_record", add_events(make_event("audit_error", 5, text="traceback"))),
    ("incomplete_record", {"end": ROLLBACK}),
]


def check_record(changes):
    return find_violations(sorted(copy.deepcopy(RECORD | changes).values(), key=lambda event: event["start"]))


@pytest.mark.parametrize("changes", [
    {},
    repeat_event("delivery") | add_events(ROLLBACK),
    repeat_event("delivery") | add_events(make_event("two_primaries", 20)),
    repeat_event("cursor") | add_events(ROLLBACK),
    FORGOTTEN_RELEASE | {"warning": make_event("losses", 30, error="the catalog omits its files")},
    {"publication": DESTRUCTION} | add_events(make_event("losses", 30, TAKEN, error="")),
])
def test_correct_record_passes(changes):
    assert check_record(changes) == {}


@pytest.mark.parametrize("check, changes", VIOLATIONS)
def test_doctored_record_fails_its_check(check, changes):
    assert check in check_record(changes)


def test_each_check_has_a_doctored_record():
    assert CHECKS.keys() <= {check for check, _ in VIOLATIONS}
