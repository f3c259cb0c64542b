"""The record of a run: one JSON object for each request with its response, each observation and each fault.

Every event has `kind`, and `start` and `end` in Unix seconds. A request has `status` (HTTP; 0 without a response) or
`exit_code`, and `objects`, the JSON values that it returned. checks.py reads nothing else.
"""

import json
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.output = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def add_event(self, kind: str, start: float | None = None, **fields: Any) -> Event:
        end = time.time()
        event = {"kind": kind, "start": start or end, "end": end} | fields
        line = json.dumps(event, default=str) + "\n"
        with self.lock:
            self.output.write(line)
        return event


def read_record(path: Path) -> list[Event]:
    with path.open() as lines:
        return list(map(json.loads, lines))


def has_succeeded(event: Event) -> bool:
    return event.get("exit_code") == 0 or event.get("status") in (200, 201)


def summarize_record(events: list[Event]) -> list[str]:
    """Returns lines with the counts of operations and faults, and the longest waits."""
    def format_counts(counts: Counter[str]) -> str:
        return ", ".join(f"{count} {name}" for name, count in counts.most_common())

    waits: dict[str, float] = {}
    for event in events:
        if event["kind"] == "wait":
            waits[event["subject"]] = max(waits.get(event["subject"], 0), event["end"] - event["start"])
    transfers = (item for event in events if event["kind"] == "final_transfers" for item in event["objects"])
    return [
        f"duration: {events[-1]['end'] - events[0]['start']:.0f} s" if events else "no event",
        "events: " + format_counts(Counter(event["kind"] for event in events)),
        "faults: " + format_counts(Counter(event["fault"] for event in events if event["kind"] == "fault")),
        "transfers: " + format_counts(Counter(item["state"] for item in transfers)),
        "longest waits: " + ", ".join(f"{subject} {wait_s:.0f} s" for subject, wait_s in waits.items() if wait_s >= 1),
    ]
