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
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, TENANT, create_fleet  # noqa: E402

GROUND_NODE_COUNT = 8
# Of each ground node: one a week for five years.
RESTART_COUNT = 260
OLD_ENTRY_RELEASE_COUNT = 50
FIRST_TIME = datetime.datetime(2026, 1, 1)
RELEASE_INTERVAL = datetime.timedelta(days=1) / 1e6
# The releases of five minutes.
NEW_RELEASE_COUNT = 3500


def format_time(release_index: int, offset_s: float = 0) -> str:
    return f"{FIRST_TIME + release_index * RELEASE_INTERVAL + datetime.timedelta(seconds=offset_s):%FT%T.%fZ}"


def write_releases(store: Path, indices: range, heads: Counter[str], is_old: bool) -> None:
    """Logs variants of the store's one release. The ledger gets only their names.

    Old entries are packed, and are spread over the sessions. Each new release has its own entry, as on a real fleet.
    """
    state = store / ".crossflow"
    record = json.loads((state / f"ledger/{TENANT}/sample.json").read_text())
    template = json.dumps(record | {"accept_time": "ACCEPT_TIME", "release_time": "RELEASE_TIME"}) + "\n"
    entry_release_count = OLD_ENTRY_RELEASE_COUNT if is_old else 1
    for entry_index, first_index in enumerate(indices[::entry_release_count]):
        session = first_index * RESTART_COUNT // len(indices) if is_old else RESTART_COUNT
        chain = f"{100 + entry_index % GROUND_NODE_COUNT}-{session + 1}-1"
        heads[chain] += 1
        line = template.replace("ACCEPT_TIME", format_time(first_index, -(entry_index % 600)))
        line = line.replace("RELEASE_TIME", format_time(first_index))
        file_ids = [f"{first_index + offset:x}" for offset in range(entry_release_count)]
        lines = [line.replace("sample", name).replace(record["attempt"], f"w{name}") for name in file_ids]
        text = f"{format_time(first_index)} {entry_release_count}\n{''.join(lines)}".encode()
        path = state / f"log/{TENANT}/{chain}-{heads[chain]:012}"
        path.write_bytes(gzip.compress(f"{len(text)} {path.name}\n".encode() + text, 1) if is_old else text)
        for name in file_ids:
            os.link(path, f"{state}/ledger/{TENANT}/{name}.json")
    for chain, head in heads.items():
        (state / f"log-chains/{TENANT}/{chain}").write_text("\n")
        if is_old:
            end_time = format_time(int(chain.split("-")[1]) * len(indices) // RESTART_COUNT)
            (state / f"log/{TENANT}/{chain}-{head + 1:012}").write_text(f"{end_time} 0\n")
            (state / f"log-chains/{TENANT}/{chain}-{head + 1}").write_text("\n")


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
    release_count = parser.parse_args().count // OLD_ENTRY_RELEASE_COUNT * OLD_ENTRY_RELEASE_COUNT
    with create_fleet() as fleet:
        source, ground, store = fleet.add_chain(), fleet.nodes["ground"], fleet.store_directory
        fleet.start_nodes()
        source.send_files("--wait", "--file-id", "sample", "--name", "n", "-", input="x")
        for node in fleet.nodes.values():
            node.stop()
        write_releases(store, range(release_count), Counter(), is_old=True)
        os.sync()
        os.environ |= {"CROSSFLOW_STORE": str(store), "CROSSFLOW_TENANT": TENANT}
        cursor = "releases", "list", "--cursor", str(fleet.directory / "cursor")
        measure_command("usage, without an index", "usage")
        measure_command("releases list, new cursor", *cursor, "--since", format_time(release_count))
        ground.start()
        heads = Counter[str]()
        for _ in range(3):
            write_releases(store, range(release_count, release_count + NEW_RELEASE_COUNT), heads, is_old=False)
            os.sync()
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
