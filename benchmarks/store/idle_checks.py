#!/usr/bin/python3
"""Measures what idle ground nodes cost their buckets, their PostgreSQL catalog and their own hosts."""

import argparse
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import create_fleet, link_nodes, wait_until  # noqa: E402
from postgres_server import PostgresServer  # noqa: E402
from store_targets import attach_s3_store, spool_files  # noqa: E402


def read_cpu_seconds(process_id: int) -> float:
    """Includes the children, also those that have ended."""
    ticks = sum(map(int, Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:15]))
    child_ids = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
    return ticks / os.sysconf("SC_CLK_TCK") + sum(read_cpu_seconds(int(child_id)) for child_id in child_ids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=32)
    parser.add_argument("--store-count", type=int, default=32)
    parser.add_argument("--duration-s", type=float, default=15)
    options = parser.parse_args()
    with PostgresServer() as database, create_fleet(Path("/dev/shm"), database.uri) as fleet:
        database.run_sql("ALTER SYSTEM SET max_connections = 1000")
        database.kill_process()
        database.start_process()
        source, station = fleet.add_node("source", "satellite"), fleet.add_node("station", "station")
        grounds = [fleet.add_node(f"ground-{index}", "ground") for index in range(options.node_count)]
        for peer in source, *grounds:
            link_nodes(peer, station, 200)
        log_path = fleet.directory / "requests.log"
        with attach_s3_store(grounds, log_path, options.store_count):
            fleet.start_nodes()
            spool_files(source, 200, 1000)
            wait_until(lambda: source.get_report()["spool"]["files"] == 0, timeout_s=120)
            time.sleep(5)

            def read_totals() -> dict[str, float]:
                assert database.process
                return {"s3_requests_per_s": len(log_path.read_bytes().splitlines()),
                        "database_cores": read_cpu_seconds(database.process.pid),
                        "ground_cores": sum(node.get_report()["process"]["cpu_seconds"] for node in grounds)}

            start_totals = read_totals()
            time.sleep(options.duration_s)
            print(json.dumps({name: round((total - start_totals[name]) / options.duration_s, 2)
                              for name, total in read_totals().items()}))


if __name__ == "__main__":
    main()
