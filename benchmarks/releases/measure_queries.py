#!/usr/bin/env python3
"""Times the queries on a generated store, into which eight ground nodes have released a million files a day."""

import argparse
import datetime
import gzip
import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, TENANT, create_fleet  # noqa: E402

CHAIN_COUNT = 8
ENTRY_RELEASE_COUNT = 50
FIRST_TIME = datetime.datetime(2026, 1, 1)
RELEASE_INTERVAL = datetime.timedelta(days=1) / 1e6
# The releases of five minutes.
NEW_RELEASE_COUNT = 3500


def format_time(release_index: int, offset_s: float = 0) -> str:
    return f"{FIRST_TIME + release_index * RELEASE_INTERVAL + datetime.timedelta(seconds=offset_s):%FT%T.%fZ}"


def write_releases(store: Path, indices: range) -> None:
    """Adds packed log entries with variants of the store's one release. The ledger gets only their names."""
    state = store / ".crossflow"
    record = json.loads((state / f"ledger/{TENANT}/sample.json").read_text())
    record |= {"accept_time": "ACCEPT_TIME", "release_time": "RELEASE_TIME"}
    for first_index in indices[::ENTRY_RELEASE_COUNT]:
        entry_number, chain = divmod(first_index // ENTRY_RELEASE_COUNT + CHAIN_COUNT, CHAIN_COUNT)
        line = json.dumps(record, separators=(",", ":")) + "\n"
        line = line.replace("ACCEPT_TIME", format_time(first_index, -(entry_number % 600)))
        line = line.replace("RELEASE_TIME", format_time(first_index))
        file_ids = [f"{first_index + offset:x}" for offset in range(ENTRY_RELEASE_COUNT)]
        lines = [line.replace("sample", name).replace(record["attempt"], f"w{name}") for name in file_ids]
        text = f"{format_time(first_index)} {ENTRY_RELEASE_COUNT}\n{''.join(lines)}"
        path = state / f"log/{TENANT}/{100 + chain}-1-1-{entry_number:012}"
        path.write_bytes(gzip.compress(f"{len(text)} {path.name}\n{text}".encode(), compresslevel=1))
        for name in file_ids:
            os.link(path, f"{state}/ledger/{TENANT}/{name}.json")
    for chain in range(CHAIN_COUNT):
        (state / f"log-chains/{TENANT}/{100 + chain}-1-1").write_text("\n")


def measure_command(label: str, *arguments: str | Path) -> None:
    start = time.monotonic()
    with subprocess.Popen([BINARY, *arguments, "--json"], stdout=subprocess.PIPE) as process:
        assert process.stdout
        line_count = sum(1 for _ in process.stdout)
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, label
    duration_s, cpu_s = time.monotonic() - start, usage.ru_utime + usage.ru_stime
    print(f"{duration_s:8.3f} s {cpu_s:8.3f} CPU s {line_count:9} lines  {label}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=10_000_000, help="releases; each needs about 130 bytes of disk")
    release_count = parser.parse_args().count // ENTRY_RELEASE_COUNT * ENTRY_RELEASE_COUNT
    with create_fleet() as fleet:
        source, ground, store = fleet.add_chain(), fleet.nodes["ground"], fleet.store_directory
        fleet.start_nodes()
        source.send_files("--wait", "--file-id", "sample", "--name", "n", "-", input="x")
        for node in fleet.nodes.values():
            node.stop()
        write_releases(store, range(release_count))
        os.sync()
        os.environ |= {"CROSSFLOW_STORE": str(store), "CROSSFLOW_TENANT": TENANT}
        cursor = "releases", "list", "--cursor", str(fleet.directory / "cursor")
        measure_command("usage, without an index", "usage")
        measure_command("releases list, new cursor", *cursor, "--since", format_time(release_count))
        ground.start()
        for _ in range(3):
            write_releases(store, range(release_count, release_count + NEW_RELEASE_COUNT))
            release_count += NEW_RELEASE_COUNT
            measure_command("usage, five minutes after the previous one", "usage")
            measure_command("usage, repeated", "usage")
            measure_command("usage, from and until the middle of an hour", "usage", "--since", format_time(520_000),
                            "--until", format_time(release_count - 520_000))
            measure_command("releases list --cursor, five minutes later", *cursor)
            measure_command("releases list --cursor, repeated", *cursor)
            measure_command("releases list --since", "releases", "list", "--since", format_time(release_count - 1000))
            measure_command("releases list FILE", "releases", "list", "sample")
            measure_command("status FILE, from the ledger", "status", "--socket", ground.socket_path, "sample")


if __name__ == "__main__":
    main()
