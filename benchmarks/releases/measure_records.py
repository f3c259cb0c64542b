#!/usr/bin/env python3
"""Releases files through real nodes, and prints the size of the store's records and the memory of `releases list`."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, TENANT, create_fleet  # noqa: E402


def print_sizes(label: str, store: Path, release_count: int) -> None:
    print(f"{label}, for each release:")
    for area in "ledger", "marks", "history", "log", "usage", "deliveries":
        path = store / ".crossflow" / area
        if path.exists():
            inode_count, byte_count = (int(subprocess.check_output(["du", "-s", option, path]).split()[0])
                                       for option in ("--inodes", "--block-size=1"))
            print(f"  {area:10} {inode_count / release_count:7.3f} inodes {byte_count / release_count:7.0f} bytes")


def measure_command(store: Path, *arguments: str) -> None:
    start = time.monotonic()
    process = subprocess.Popen([BINARY, *arguments, "--store", store], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    print(f"{time.monotonic() - start:7.2f} s {usage.ru_maxrss / 1024:5.0f} MiB  exit code "
          f"{os.waitstatus_to_exitcode(status)}  {' '.join(arguments)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=198_000, help="releases")
    parser.add_argument("--burst", type=int, default=2000, help="files that are sent at once; 1 is the worst case")
    parser.add_argument("--deliver", action="store_true", help="also copy each file to a tenant's directory")
    options = parser.parse_args()
    release_count = options.count // options.burst * options.burst
    with create_fleet() as fleet:
        source, store, outgoing = fleet.add_chain(), fleet.store_directory, fleet.directory / "outgoing"
        fleet.start_nodes()
        outgoing.mkdir()
        for _ in range(release_count // options.burst):
            for index in range(options.burst):
                (outgoing / f"scene-{index}.tif").write_bytes(os.urandom(100))
            source.send_files("--wait", outgoing)
            if not options.deliver:
                shutil.rmtree(store / TENANT)
        if options.deliver:
            measure_command(store, "releases", "deliver", "--tenant", TENANT, "--to", str(outgoing))
        for label in "Before the compaction", "After it":
            for arguments in ["usage"], ["usage"], ["releases", "list", "--json"]:
                measure_command(store, *arguments)
            print_sizes(label, store, release_count)
            measure_command(store, "releases", "compact", "--older-than", "0s")


if __name__ == "__main__":
    main()
