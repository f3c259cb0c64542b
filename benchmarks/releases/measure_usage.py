#!/usr/bin/env python3
"""Times `usage`, `releases deliver` and `releases backlog` on a generated release log of a million files a day."""

import argparse
import datetime
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, TENANT, create_fleet  # noqa: E402

ENTRY_RELEASE_COUNT = 1000
FIRST_TIME = datetime.datetime(2026, 1, 1)


def write_log(store: Path, release_count: int) -> None:
    """Adds a chain of variants of the store's one release."""
    record = json.loads((store / f".crossflow/ledger/{TENANT}/sample.json").read_text())
    record |= {"accept_time": "TIME", "release_time": "TIME", "receipt": {"signature": "", "certificate": ""}}
    record["attempt"] = "wsample"
    for index in range(release_count // ENTRY_RELEASE_COUNT):
        timestamp = f"{FIRST_TIME + datetime.timedelta(days=index * ENTRY_RELEASE_COUNT / 1e6):%Y-%m-%dT%H:%M:%S.%fZ}"
        line = json.dumps(record, separators=(",", ":")).replace("TIME", timestamp) + "\n"
        lines = "".join(line.replace("sample", f"{index:016x}{number:016x}") for number in range(ENTRY_RELEASE_COUNT))
        path = store / f".crossflow/log/{TENANT}/9-1-1-{index + 1:012}"
        path.write_text(f"{timestamp} {ENTRY_RELEASE_COUNT}\n{lines}")
    (store / f".crossflow/log-chains/{TENANT}/9-1-1").write_text("\n")


def measure_command(store: Path, *arguments: str) -> None:
    start = time.monotonic()
    output = subprocess.check_output([BINARY, *arguments, "--json", "--store", store, "--tenant", TENANT], text=True)
    print(f"{time.monotonic() - start:8.3f} s  {' '.join(arguments)}: {output[:70].strip()}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=10_000_000, help="releases; each needs about 500 bytes of disk")
    release_count = parser.parse_args().count
    with create_fleet() as fleet:
        source, store = fleet.add_chain(), fleet.store_directory
        fleet.start_nodes()
        source.send_files("--wait", "--file-id", "sample", "--name", "n", "-", input="x")
        for node in fleet.nodes.values():
            node.stop()
        write_log(store, release_count)
        measure_command(store, "usage")
        for _ in range(3):
            measure_command(store, "usage")
            measure_command(store, "usage", "--since", "2026-01-01T12:00:00Z", "--until", "2026-01-09T12:00:00Z")
        for _ in range(3):
            measure_command(store, "releases", "deliver", "--since", "1h", "--to", str(fleet.directory))
            measure_command(store, "releases", "backlog")


if __name__ == "__main__":
    main()
