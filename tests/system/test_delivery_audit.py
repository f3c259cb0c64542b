"""The promises of tenant delivery under faults, and proof that each of their checks can fail."""

import copy
from dataclasses import replace

import pytest
from audit.delivery_checks import find_violations
from audit.delivery_run import run_deliveries
from minio_server import MINIO_PROGRAM

pytestmark = pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="MinIO is missing; run scripts/install-minio.sh")

# For each check, a change to a correct history that violates it.
CORRUPTIONS = {
    "missing_copy": lambda history: history.copies.pop(),
    "repeated_copy": lambda history: history.copies.append(replace(history.copies[0], location="other")),
    "wrong_copy": lambda history: history.copies.append(replace(history.copies.pop(), sha256="partial")),
    "replaced_copy": lambda history: history.copies.append(replace(history.copies[0], version="later")),
    "wrong_signature": lambda history: history.requests[0].update(timestamp="0"),
    "wrong_file_event": lambda history: history.requests[0].update(visible_sha256=None),
    "wrong_product_event": lambda history: history.requests.reverse(),
    "changed_event_id": lambda history: history.requests.append(history.requests[0] | {"id": "other"}),
    "shared_event_id": lambda history: [request.update(id="constant") for request in history.requests],
    "missing_event": lambda history: history.requests.clear(),
    "wrong_log": lambda history: history.logged_ids.pop(),
    "receipt_before_log": lambda history: history.unlogged_acknowledged_ids.add("early"),
    "wrong_usage": lambda history: setattr(history, "usage", (history.usage[0] + 1, history.usage[1])),
}


def test_each_file_and_event_arrives_although_every_process_is_killed(fleet):
    for history in run_deliveries(fleet, seeds=range(1)):
        assert find_violations(history) == []
        for expected_check, corrupt_history in CORRUPTIONS.items():
            corrupted = copy.deepcopy(history)
            corrupt_history(corrupted)
            assert expected_check in dict(find_violations(corrupted))
