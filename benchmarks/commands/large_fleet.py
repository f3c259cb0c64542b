"""Gives one real ground node the telemetry, open files and releases of a fleet that is too large to run."""

import sqlite3
import time
from contextlib import closing
from pathlib import Path

from local_fleet import LocalFleet, wait_until
from measure_large_catalog import add_releases, wait_for_recovery

# The usual size. A scale multiplies each count, except those for one satellite.
SATELLITE_COUNT = 600
STATION_COUNT = 40
TENANT_COUNT = 30
FILES_PER_SATELLITE_DAY = 1700
OPEN_FILES_PER_SATELLITE = 210  # After three hours without the ground.
TENANTS_PER_SATELLITE = 8
LISTED_FILES_PER_SATELLITE = 20
BUSIEST_TENANT = "busiest"
DAY_US = 86_400_000_000


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(*fields: tuple[int, int | str | bytes]) -> bytes:
    """Encodes pairs of a protobuf field number and a varint, text or nested message."""
    def encode_field(number: int, value: int | str | bytes) -> bytes:
        if isinstance(value, int):
            return encode_varint(number << 3) + encode_varint(value)
        data = value.encode() if isinstance(value, str) else value
        return encode_varint(number << 3 | 2) + encode_varint(len(data)) + data

    return b"".join(encode_field(*field) for field in fields)


def get_tenant(satellite_index: int, file_index: int, scale: int) -> str:
    """Each ten files are one product. BUSIEST_TENANT has one in TENANTS_PER_SATELLITE of them."""
    rank = file_index // 10 % TENANTS_PER_SATELLITE
    return f"tenant-{(satellite_index + rank) % (TENANT_COUNT * scale - 1)}" if rank else BUSIEST_TENANT


def encode_reports(scale: int) -> list[bytes]:
    """Returns each StoredTelemetry.Node without its times. Each station has links to four satellites."""
    satellite_count, first_id, reports = SATELLITE_COUNT * scale, 1_000_000, []
    for index in range(satellite_count + STATION_COUNT * scale):
        is_satellite = index < satellite_count
        peer_ids = [first_id + (index + step) % satellite_count for step in (1, -1, 30, -30)]
        links = [(7, encode_message((1, peer_id), (2, 1), (3, 3 * 10**8), (4, 10**7), (5, 30), (6, 20_000), (7, 10**9)))
                 for peer_id in peer_ids]
        tenants = [(8, encode_message((1, get_tenant(index, 10 * rank, scale)), *((n, 10**9) for n in range(2, 8))))
                   for rank in range(TENANTS_PER_SATELLITE * is_satellite)]
        summary = encode_message((1, first_id + index), (2, int(not is_satellite)), (3, "0.4.0"), (5, 86_400), (6, 3),
                                 (4, f"domain-{index // 60}"), *links, *tenants, (9, 512 * 10**9), (10, 40 * 10**9),
                                 (12, OPEN_FILES_PER_SATELLITE), (16, 1))
        summary += bytes([15 << 3 | 1]) + (index + 1).to_bytes(8, "little")  # journal_id is a fixed64.
        details = encode_message(*((1, encode_message((1, get_tenant(index, rank, scale)), (2, f"open-{index}-{rank}"),
                                                      (4, "normal"), (5, "queued"), (7, 10**8), (10, int(time.time()))))
                                   for rank in range(LISTED_FILES_PER_SATELLITE * is_satellite)),
                                 (3, (OPEN_FILES_PER_SATELLITE - LISTED_FILES_PER_SATELLITE) * is_satellite))
        reports.append(encode_message((1, f"{'sat' if is_satellite else 'gs'}-{index}"), (2, summary), (4, details)))
    return reports


def add_open_files(path: Path, scale: int) -> None:
    now_us = time.time_ns() // 1000
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("PRAGMA cache_size = -1000000")
        for index in range(SATELLITE_COUNT * scale):
            connection.executemany(
                "INSERT INTO acceptances VALUES (?, ?, ?, ?, ?, 10, 1e8, ?, -1, 1, 'queued', '', 1, ?, 0, 0, 0, 0)",
                ((get_tenant(index, rank, scale), f"open-{index}-{rank}", f"sat-{index}", f"scene-{rank}.tif",
                  f"product-{index}-{rank // 10}", now_us - rank * 50_000_000, rank)
                 for rank in range(OPEN_FILES_PER_SATELLITE)))
            flows = [(1, encode_message((1, get_tenant(index, 10 * rank, scale)), (3, 10**8),
                                        (4, encode_message((1, f"open-{index}-{10 * rank}"), (2, 10**7)))))
                     for rank in range(TENANTS_PER_SATELLITE)]
            connection.execute("INSERT INTO satellite_reports VALUES (?, 1, ?, ?, 0, ?, ?, 0, 0, 0)",
                               (f"sat-{index}", OPEN_FILES_PER_SATELLITE, now_us, now_us,
                                encode_message(*flows, (2, 10**9))))


def fill_catalog(fleet: LocalFleet, scale: int, release_count: int) -> None:
    """The catalog must have one release. Returns once the ground node has indexed the new ones."""
    def is_indexed() -> bool:
        with closing(sqlite3.connect(path, timeout=60)) as connection:
            [indexed_count] = connection.execute("SELECT TOTAL(sequence) FROM index_positions").fetchone()
        return bool(indexed_count > release_count - TENANT_COUNT * scale * 256)

    path, ground, now_us = fleet.get_catalog_path(), fleet.nodes["ground"], time.time_ns() // 1000
    ground.stop()
    add_releases(path, release_count, BUSIEST_TENANT, scale, range(now_us - DAY_US, now_us))
    add_open_files(path, scale)
    with closing(sqlite3.connect(path)) as connection, connection:  # Each tenant's delivery has been down for the day.
        connection.execute("INSERT INTO delivery_tenants (tenant, start_time) SELECT tenant, 0 FROM tenants")
    ground.start()
    wait_until(is_indexed, timeout_s=7200, interval_s=1)


def renew_reports(fleet: LocalFleet, reports: list[bytes]) -> None:
    """Restarts the ground node, after which `reports` are current for 15 s."""
    ground = fleet.nodes["ground"]
    ground.stop()
    with closing(sqlite3.connect(fleet.get_catalog_path())) as connection, connection:
        connection.execute("UPDATE satellite_reports SET report_time = ?, is_silent = 0", [time.time_ns() // 1000])
    times = encode_message((3, int(time.time())), (5, int(time.time())))
    (fleet.directory / "ground/telemetry.1").write_bytes(encode_message(*((1, report + times) for report in reports)))
    ground.start()
    wait_for_recovery(ground)
