#!/usr/bin/env python3
"""Times `store migrate` on a store that version 0.3.0 has filled, and compares every manifest afterwards.

A case is STORE:FILE_COUNT, where STORE is "directory" or "s3" (MinIO on loopback). $TMPDIR selects the volume.
It needs GNU time.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from legacy_site import LegacySite, create_site  # noqa: E402
from local_fleet import BINARY, TENANT  # noqa: E402
from measure_delivery import write_files  # noqa: E402


def hash_manifests(site: LegacySite) -> set[int]:
    return {hash(str(sorted((record | {"log": ""}).items()))) for record in site.read_json("releases", "list")}


def time_migration(site: LegacySite, *arguments: str) -> str:
    """GNU time starts the command, because a child of this process would inherit its peak memory."""
    command: list[str | Path] = ["time", "-f", "%e s, %U+%S s of CPU, %M kB", BINARY, *site.get_migration_arguments()]
    environment = os.environ | site.ground.environment
    result = subprocess.run([*command, *arguments], env=environment, capture_output=True, text=True, check=True)
    return result.stderr.splitlines()[-1]


def measure_case(case: str, catalog: str) -> str:
    backend, file_count = case.split(":")
    with create_site("a541ae8", backend, catalog=catalog) as site:
        write_files(site.directory / "files", int(file_count), 1000)
        command = site.released_binary, "send", "--wait", "--socket", site.source.socket_path, "--tenant", TENANT
        for directory in (site.directory / "files").iterdir():
            subprocess.run([*command, directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
        site.stop_nodes()
        manifests = hash_manifests(site)
        dry_run, migration = time_migration(site, "--dry-run"), time_migration(site)
        start_time = time.monotonic()
        site.upgrade_nodes()
        start_s = time.monotonic() - start_time
        assert hash_manifests(site) == manifests and len(manifests) == int(file_count)
    return f"{case}: dry run {dry_run}; migration {migration}; first start {start_s:.1f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["directory:100000", "s3:5000"])
    parser.add_argument("--catalog", choices=["sqlite", "postgres"], default="sqlite")
    arguments = parser.parse_args()
    for case in arguments.cases:
        print(measure_case(case, arguments.catalog), flush=True)


if __name__ == "__main__":
    main()
