#!/usr/bin/python3
"""Compares the release rate on an empty SQLite catalog with that on a year of releases, and times filtered pages.

The catalog is filled and indexed in memory, which needs 600 bytes for each release there and on the disk. During the
measurements, its file is dropped from the page cache ten times a second, so only SQLite's own cache of 64 MiB remains.
"""

import argparse
import json
import os
import shutil
import sqlite3
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(REPOSITORY / "tests/system"), str(REPOSITORY / "benchmarks/store")]
from local_fleet import TENANT, LocalFleet, Node, create_fleet, run_crossflow, wait_until  # noqa: E402
from store_targets import add_sources, measure_drain, spool_files  # noqa: E402

FILE_COUNT = 20_000
FILE_BYTES = 1000
START_TIME_US = 1_735_689_600_000_000  # 2025-01-01
YEAR_US = 365 * 86_400_000_000
FILTERS = [
    "since=2025-07-01&until=2025-08-01",
    "satellite=sat-7",
    f"tenant={TENANT}&satellite=sat-7&metadata.band=2",
    f"tenant={TENANT}&since=2025-07-01&metadata.band=2",
    "product=order-1000",
]


def add_releases(path: Path, release_count: int, busiest_tenant: str = TENANT, scale: int = 1,
                 period_us: range = range(START_TIME_US, START_TIME_US + YEAR_US)) -> None:
    """Copies the one release in `path`, with random IDs, for 600 * `scale` satellites and 30 * `scale` tenants.

    `busiest_tenant` gets half of the copies.
    """
    release_time = f"{period_us.start} + number * {len(period_us) // release_count}"
    other_tenant = f"'tenant-' || (number / 20 % {30 * scale - 1})"
    values = {
        "file_number": "number + 1",
        "session_id": "0",  # No real session is that long, and this one gets no archive.
        "tenant": f"CASE WHEN number / 10 % 2 = 0 THEN '{busiest_tenant}' ELSE {other_tenant} END",
        "file_id": "lower(hex(randomblob(16)))",
        "satellite": f"'sat-' || (abs(random()) % {600 * scale})",
        "accept_time": f"{release_time} - abs(random()) % 600000000",
        "release_time": release_time,
        "product": "'order-' || (number / 10)",
        "metadata": "json_object('band', '' || (abs(random()) % 4), 'crossflow.product', 'order-' || (number / 10))",
    }
    with closing(sqlite3.connect(path)) as connection:
        columns = [values.get(row[1], row[1]) for row in connection.execute("PRAGMA table_info(files)")]
        connection.executescript(f"""
            PRAGMA journal_mode = OFF; PRAGMA cache_size = -3000000; PRAGMA temp_store = MEMORY;
            CREATE TEMP TABLE sample AS SELECT * FROM files;
            WITH RECURSIVE numbers (number) AS
              (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < {release_count})
              INSERT INTO files SELECT {", ".join(columns)} FROM numbers CROSS JOIN sample;
            DELETE FROM releases;
            INSERT INTO releases SELECT tenant, ROW_NUMBER() OVER (PARTITION BY tenant ORDER BY file_number),
              file_number, release_time, size FROM files;
            INSERT OR IGNORE INTO tenants SELECT DISTINCT tenant FROM releases;
            PRAGMA journal_mode = WAL;""")


def fill_catalog(fleet: LocalFleet, path: Path, release_count: int) -> None:
    def is_indexed() -> bool:
        with closing(sqlite3.connect(path, timeout=60)) as connection:
            [indexed_count] = connection.execute("SELECT TOTAL(sequence) FROM index_positions").fetchone()
        return bool(indexed_count > release_count - 30 * 256)

    ground = fleet.nodes["ground"]
    ground.stop()
    disk_path = path.with_name("filled.db")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        with closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        memory_path = Path(shutil.move(path, directory))
        path.symlink_to(memory_path)
        add_releases(path, release_count)
        start_time = time.monotonic()
        ground.start()
        wait_until(is_indexed, timeout_s=7200, interval_s=5)
        print(json.dumps({"indexed_per_s": round(release_count / (time.monotonic() - start_time))}), flush=True)
        ground.stop()
        with closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        shutil.copy(memory_path, disk_path)
    disk_path.replace(path)
    with path.open("rb") as file:
        os.fsync(file.fileno())
    ground.start()
    wait_for_recovery(ground)


@contextmanager
def keep_evicting(path: Path) -> Iterator[None]:
    def evict_pages() -> None:
        while not has_ended.wait(0.1):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    has_ended = threading.Event()
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        thread = threading.Thread(target=evict_pages)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()


def start_fleet(fleet: LocalFleet, options: argparse.Namespace) -> Path:
    """Releases one file. Returns the path of the catalog."""
    path = fleet.directory / "catalog.db"
    fleet.catalog = str(path)
    fleet.add_node("ground", "ground", mtu=options.mtu)
    source, *_ = add_sources(fleet, 4, options)
    del source.settings["transmit_start"]
    fleet.start_nodes()
    source.send_files("--wait", "--metadata", "run=first", "-", input="x")
    return path


def measure_rate(fleet: LocalFleet, label: str) -> None:
    ground = fleet.nodes["ground"]
    sources = [node for name, node in fleet.nodes.items() if name.startswith("source")]
    run_name = str(time.time_ns())
    for source in sources:
        source.settings["transmit_start"] = time.time() + 86_400
        source.reload()
        spool_files(source, FILE_COUNT // len(sources), FILE_BYTES, "--metadata", f"run={run_name}")
        source.log_path.with_suffix(".input").rename(fleet.directory / f"{source.log_path.stem}-{run_name}")
    with keep_evicting(Path(fleet.catalog)):
        figures = measure_drain(ground, sources, FILE_COUNT, FILE_BYTES)
    options = "--catalog", fleet.catalog, "--ca", fleet.directory / "keys/ca.crt", "--metadata", f"run={run_name}"
    if run_crossflow("releases", "verify", *options).stdout.count(": OK") != FILE_COUNT:
        sys.exit(f"the store does not hold exactly {FILE_COUNT} intact files")
    names = "files_per_s", "ground_cpu_seconds", "ground_max_rss_mib"
    print(json.dumps({"catalog": label} | {name: figures[name] for name in names}), flush=True)


def wait_for_recovery(ground: Node) -> None:
    """Queries also succeed before it has begun, but a command's records are readable only afterwards."""
    wait_until(lambda: "log_error" not in ground.send_request("GET", "/v1/fleet/command-targets").json)
    wait_until(lambda: ground.send_request("GET", "/v1/releases?limit=1").status == 200)


def measure_pages(fleet: LocalFleet) -> None:
    ground = fleet.nodes["ground"]
    for query in FILTERS:
        ground.stop()
        ground.start()
        wait_for_recovery(ground)
        with keep_evicting(Path(fleet.catalog)):
            start_time = time.monotonic()
            response = ground.send_request("GET", f"/v1/releases?{query}")
            seconds = round(time.monotonic() - start_time, 3)
        count = len(response.json["releases"]) if response.status == 200 else response.text
        print(json.dumps({"query": query, "seconds": seconds, "count": count}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=30_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.set_defaults(mtu=9000, rate_mbps=16_000)
    options = parser.parse_args()
    with create_fleet() as empty_fleet, create_fleet() as full_fleet:
        start_fleet(empty_fleet, options)
        fill_catalog(full_fleet, start_fleet(full_fleet, options), options.count)
        for _ in range(options.repeats):
            measure_rate(empty_fleet, "empty")
            measure_rate(full_fleet, "full")
            measure_pages(full_fleet)


if __name__ == "__main__":
    main()
