#!/usr/bin/env python3
"""Checks tenants' copies, events and shares while nodes, buckets and webhooks fail. Exits with 1 after a violation."""

import argparse
import json
import signal
import sys
import time
from contextlib import ExitStack
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from audit import share_run
from audit.client import Client
from audit.delivery_checks import find_violations
from audit.delivery_run import Customer, run_deliveries, start_minio
from audit.tenant import Tenant
from audit.threads import make_loop, run_loops
from local_fleet import LocalFleet, create_fleet
from minio_server import BUCKET, MinioServer

# This tenant's bucket hangs while the shares are measured.
BUCKET_TENANT = "large"


def sum_delivered_bytes(customer: Customer, start_time: float) -> int:
    """Counts the files that the tenant's webhook has received in the window, and prints their delays."""
    sizes, delays_s = {}, []
    for request in map(json.loads, customer.requests_path.read_text().split("\n")[:-1]):
        release = json.loads(request["body"])["data"]
        if start_time <= request["receive_time"] < start_time + share_run.WINDOW_S:
            sizes[release["file_id"]] = int(release["size"])
            delays_s.append(request["receive_time"] - datetime.fromisoformat(release["release_time"]).timestamp())
    delays_s.sort()
    print(f"{customer.tenant}: from release to webhook, median {delays_s[len(delays_s) // 2]:.2f} s,",
          f"maximum {delays_s[-1]:.2f} s")
    return sum(sizes.values())


def measure_share_ratios(fleet: LocalFleet, stack: ExitStack) -> dict[str, float]:
    share_run.configure_fleet(fleet)
    fleet.start_nodes()
    minio = MinioServer(fleet.directory)
    stack.callback(minio.kill_process)
    start_minio(minio)
    customers = {}
    for tenant in share_run.WEIGHTS:
        Path(inbox := str(fleet.directory / f"{tenant}-inbox")).mkdir()
        destination = f"s3://{BUCKET}" if tenant == BUCKET_TENANT else inbox
        customers[tenant] = Customer(tenant, destination, fleet, minio.address, stack)
    assert minio.process
    minio.process.send_signal(signal.SIGSTOP)
    loops = []
    for name, tenant, size in share_run.FLOWS:
        client = Client(name, fleet.nodes[name], Tenant([], []), [])
        loops.append(make_loop(partial(share_run.maintain_backlog, client, tenant, size), 0.5))
    with run_loops(loops):
        time.sleep(share_run.WARMUP_S)
        start_time = time.time()
        share_run.run_window(fleet)
    since, until = (datetime.fromtimestamp(start_time + offset_s, UTC) for offset_s in (0, share_run.WINDOW_S))
    [usage] = customers.pop(BUCKET_TENANT).query_store("usage", "--since", since.isoformat(),
                                                       "--until", until.isoformat())
    byte_counts = {tenant: sum_delivered_bytes(customer, start_time) for tenant, customer in customers.items()}
    return share_run.compute_share_ratios(byte_counts | {BUCKET_TENANT: usage["size_bytes"]})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="of the first fleet")
    parser.add_argument("--count", type=int, default=24, help="fleets; each of their processes is killed three times")
    options = parser.parse_args()
    has_passed = True
    for seed in range(options.seed, options.seed + options.count):
        with create_fleet() as fleet:
            for history in run_deliveries(fleet, seeds=range(3 * seed, 3 * seed + 3)):
                violations = find_violations(history)
                print(f"seed {seed}: {len(history.sent_files)} files, {len(history.requests)} events, {violations=}",
                      flush=True)
                has_passed &= not violations
    with create_fleet() as fleet, ExitStack() as stack:
        ratios = measure_share_ratios(fleet, stack)
    print("share ratios: " + ", ".join(f"{tenant} {ratio:.2f}" for tenant, ratio in ratios.items()))
    has_passed &= min(ratios.values()) >= share_run.MIN_SHARE_RATIO
    print("PASSED" if has_passed else "FAILED")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
