#!/usr/bin/python3
"""Runs a fleet with default settings under hard traffic, checks all five promises, and prints one JSON object per case.

Every case has a backlog of large files from 30 of 300 tenants. The tenant of rank N has 1/N of the files, and 15% of
the satellites have 80% of them. The busiest tenants have weights of 2 and 4, so that their small files fit their
shares. Only the link rates are scaled, so that all downlinks together have --rate-mbps.

  burst     1,000 files a second of 10 to 500 kB, from all tenants
  huge      the same, beside one file of --huge-bytes
  ground    an outage of all ground nodes, the store and the catalog, during which the spools fill
  stations  the same with the stations too
  backhaul  an outage of only the backhauls
  store     an outage of only the store and the catalog, whose servers end
  hang      the same, but their servers keep the connections open and do not answer
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
from fleet_profiles import Profile, write_csv, write_scenario
from run_figures import read_rows

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, wait_until  # noqa: E402
from minio_server import BUCKET, MinioServer  # noqa: E402
from postgres_server import PostgresServer  # noqa: E402

BURST_CASES = ["burst", "huge"]
OUTAGE_CASES = ["ground", "stations", "backhaul", "store", "hang"]
TENANT_COUNT, LARGE_FILE_TENANT_COUNT = 300, 30
SMALL_BYTES, LARGE_BYTES = (10e3, 500e3), (20e6, 200e6)
GROUND_NODES = [f"ground-{index}" for index in range(4)]
WARM_UP_S, EVENT_START_S, BURST_S, RECOVERY_S = 5, 20, 30, 30
BACKLOG_S = 15  # A large file is submitted this long before the downlinks could have sent all earlier ones.
MIN_RECOVERY_RATIO = 0.9
Figures = dict[str, Any]


def get_event_end_s(case: str, options: argparse.Namespace) -> int:
    return EVENT_START_S + (BURST_S if case in BURST_CASES else int(options.outage_s))


def get_duration_s(case: str, options: argparse.Namespace) -> int:
    return get_event_end_s(case, options) + (0 if case in BURST_CASES else RECOVERY_S)


def draw_transfers(case: str, satellites: list[str], options: argparse.Namespace) -> list[list[Any]]:
    random = np.random.default_rng([options.seed, 2])
    busy_satellites = random.choice(satellites, max(1, len(satellites) * 15 // 100), replace=False)

    def draw_transfer(start_s: float, tenant_count: int, size_range: tuple[float, float]) -> list[Any]:
        popularity = 1 / np.arange(1, tenant_count + 1)
        tenant = random.choice(tenant_count, p=popularity / popularity.sum())
        satellite = random.choice(busy_satellites if random.random() < 0.8 else satellites)
        return [round(start_s, 4), satellite, f"tenant-{tenant:02}", int(np.exp(random.uniform(*np.log(size_range))))]

    transfers: list[list[Any]] = []
    send_s = 0.0
    while send_s < EVENT_START_S + (BURST_S if case in BURST_CASES else RECOVERY_S) + WARM_UP_S:
        start_s = max(0, send_s - BACKLOG_S)
        if case in OUTAGE_CASES:  # The rest arrives early in the outage, and the full spools refuse most of it.
            start_s = min(start_s, EVENT_START_S + 2)
        transfers.append(draw_transfer(start_s, LARGE_FILE_TENANT_COUNT, LARGE_BYTES))
        send_s += 8e-6 * transfers[-1][3] / options.rate_mbps
    if case in BURST_CASES:
        start_times = EVENT_START_S + random.uniform(0, BURST_S, round(options.files_per_s * BURST_S))
        transfers += [draw_transfer(start_s, TENANT_COUNT, SMALL_BYTES) for start_s in start_times]
    if case == "huge":
        transfers.append([0, busy_satellites[0], "tenant-00", int(options.huge_bytes)])
    return sorted(transfers)


def write_outage(directory: Path, case: str, stations: list[str], options: argparse.Namespace) -> None:
    nodes = {"ground": GROUND_NODES, "stations": GROUND_NODES + stations, "backhaul": GROUND_NODES}.get(case, [])
    faults = [[EVENT_START_S, node, "isolate" if case == "backhaul" else "kill", options.outage_s] for node in nodes]
    write_csv(directory / "faults.csv", "at_s node action duration_s", faults)


def write_case(directory: Path, case: str, options: argparse.Namespace) -> None:
    profile = Profile(options.plane_count, 15, round(1.4 * options.plane_count), TENANT_COUNT, arrival_gbps=0,
                      duration_s=get_duration_s(case, options), drain_s=240, must_drain=True, domain_size=30)
    write_scenario(directory, profile, options.seed)
    links = read_rows(directory / "links.csv")
    downlink_count = sum(link["node_b"].startswith("gs-") and float(link["start_s"]) == 0 for link in links)
    for link in links:
        for column in "rate_mbps", "planned_rate_mbps":
            link[column] = f"{float(link[column]) * options.rate_mbps / (1000 * downlink_count):.1f}"
    write_csv(directory / "links.csv", " ".join(links[0]), [list(link.values()) for link in links])
    tenants = [[f"tenant-{rank:02}", 4 if rank < 3 else 2 if rank < 10 else 1] for rank in range(TENANT_COUNT)]
    write_csv(directory / "tenants.csv", "tenant weight", tenants)
    nodes = read_rows(directory / "nodes.csv")
    satellites, stations = ([row["node"] for row in nodes if row["role"] == role] for role in ("satellite", "station"))
    transfers = draw_transfers(case, satellites, options)
    write_csv(directory / "transfers.csv", "start_s node tenant size_bytes", transfers)
    with (directory / "scenario.toml").open("a") as settings:
        settings.write(f"ground_nodes = {len(GROUND_NODES)}\n")
        if case in OUTAGE_CASES:
            busy_spool_bytes = 0.8 * BACKLOG_S * options.rate_mbps * 125e3 / (0.15 * len(satellites))
            settings.write(f"spool_bytes = {int(max(1.5 * busy_spool_bytes, 1.2 * LARGE_BYTES[1]))}\n")
            write_outage(directory, case, stations, options)


def interrupt_servers(case: str, minio: MinioServer, postgres: PostgresServer, start_time: float, end_time: float
                      ) -> float:
    """Returns how long after `end_time` both servers answered again."""
    time.sleep(max(0, start_time - time.time()))
    if case == "hang":
        assert minio.process
        for signal_number, delay_s in (signal.SIGSTOP, end_time - time.time()), (signal.SIGCONT, 0):
            minio.process.send_signal(signal_number)
            postgres.send_signal(signal_number)
            time.sleep(delay_s)
    else:
        minio.kill_process()
        postgres.kill_process()
        time.sleep(max(0, end_time - time.time()))
        postgres.start_process()
        minio.start_process()
    return time.time() - end_time


def run_scenario(directory: Path, case: str, options: argparse.Namespace) -> Figures:
    command = [str(BINARY), *(["simulate", "--no-payload"] if options.simulate else ["emulate"])]
    command += [str(directory / "scenario"), "--output", str(directory / "run")]
    if options.node_executable:
        command += ["--node-executable", options.node_executable]
    log_path = directory / "launcher.log"
    figures: Figures = {}
    with ExitStack() as cleanup:
        environment = dict(os.environ)
        has_servers = options.store == "s3" and not options.simulate
        if has_servers:
            minio = MinioServer(Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=directory))))
            cleanup.callback(minio.kill_process)
            minio.start_process()
            postgres = cleanup.enter_context(PostgresServer())
            environment |= minio.client_environment
            command += ["--store", f"s3://{BUCKET}", "--catalog", postgres.uri, "--sample-program", "minio"]
        log = cleanup.enter_context(log_path.open("w"))
        launcher = cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log, env=environment))
        cleanup.callback(launcher.terminate)
        if has_servers and case in OUTAGE_CASES and case != "backhaul":
            wait_until(lambda: "The run starts" in log_path.read_text() or launcher.poll() is not None, 600)
            time.sleep(WARM_UP_S)  # The launcher writes the final time origin after that line.
            [origin] = re.findall(r"time_origin = (\S+)", (directory / "run/nodes/ground-0/node.toml").read_text())
            times = (float(origin) + time_s for time_s in (EVENT_START_S, get_event_end_s(case, options)))
            figures["server_start_s"] = round(interrupt_servers(case, minio, postgres, *times), 1)
        if launcher.wait() > 1:
            sys.exit(log_path.read_text()[-2000:])
    return figures


def summarize_burst(run_directory: Path, gigabits: list[float], case: str) -> Figures:
    """The small files' bytes are subtracted from the decoded ones in the second of their release."""
    deliveries = read_rows(run_directory / "deliveries.csv")
    small_files = [row for row in deliveries if int(row["size_bytes"]) <= SMALL_BYTES[1]]
    latencies = [float(row["acknowledged_s"] or "inf") - float(row["start_s"]) for row in small_files]
    end_s = EVENT_START_S + BURST_S
    small_gigabits = sum(8e-9 * int(row["size_bytes"]) for row in small_files
                         if float(row["released_s"] or "inf") < end_s)
    figures = {f"small_p{rank}_s": np.percentile(latencies, rank, method="nearest") for rank in (50, 99, 100)} | {
        "small_gbit_per_s": small_gigabits / BURST_S,
        "large_gbit_per_s_during": (sum(gigabits[EVENT_START_S:end_s]) - small_gigabits) / BURST_S,
    }
    if case == "huge":
        figures["huge_receipt_s"] = float(max(deliveries, key=lambda row: int(row["size_bytes"]))["acknowledged_s"])
    return {name: round(float(value), 2) for name, value in figures.items()}


def summarize_outage(run_directory: Path, efficiencies: list[float], end_s: int) -> Figures:
    """From `recovery_s` to 20 s after the outage, every mean over 3 s has 90% of the efficiency before the outage."""
    ratios = np.array(efficiencies[end_s:]) / np.mean(efficiencies[WARM_UP_S:EVENT_START_S])
    means = np.convolve(ratios[:RECOVERY_S * 2 // 3], np.ones(3) / 3, mode="valid")
    deliveries = read_rows(run_directory / "deliveries.csv")
    receipt_times = [float(row["acknowledged_s"] or "inf") - end_s for row in deliveries]
    return {
        "recovery_s": max((second + 1 for second, mean in enumerate(means) if mean < MIN_RECOVERY_RATIO), default=0),
        "first_receipt_s": round(min(time_s for time_s in receipt_times if time_s >= 0), 1),
        "percent_by_second": " ".join(f"{100 * ratio:.0f}" for ratio in ratios),
    }


def summarize_run(run_directory: Path, case: str, options: argparse.Namespace) -> Figures:
    summary = json.loads((run_directory / "summary.json").read_text())
    seconds = read_rows(run_directory / "goodput.csv")
    gigabits = [8e-9 * float(row["decoded_bytes"]) for row in seconds]
    efficiencies = [float(row["decoded_bytes"]) / max(1, float(row["bound_bytes"])) for row in seconds]
    figures = {
        "gbit_per_s_before": round(np.mean(gigabits[WARM_UP_S:EVENT_START_S]), 2),
        "efficiency_before": round(np.mean(efficiencies[WARM_UP_S:EVENT_START_S]), 3),
    }
    if case in BURST_CASES:
        figures["efficiency_during"] = round(np.mean(efficiencies[EVENT_START_S:]), 3)
        figures |= summarize_burst(run_directory, gigabits, case)
        figures["small_least_p99_s"] = round(summary["small_least_p99_s"], 2)  # What the tenants' shares allow.
    else:
        figures |= summarize_outage(run_directory, efficiencies, get_event_end_s(case, options))
    violations = Counter(row["promise"] for row in read_rows(run_directory / "violations.csv"))
    if case in ("store", "hang"):  # The scorer does not know of this outage, so it expects the shares to continue.
        del violations["4"]
    return figures | {"last_receipt_s": summary.get("last_receipt_s"), "violations_by_promise": violations}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=BURST_CASES + OUTAGE_CASES, default=["burst", "huge", "ground"])
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="for spools and the store")
    parser.add_argument("--keep", action="store_true", help="leaves the scenarios and run records there")
    parser.add_argument("--store", choices=["s3", "directory"], default="s3", help="with PostgreSQL, or with SQLite")
    parser.add_argument("--node-executable", help="of another release, which needs --store directory")
    parser.add_argument("--simulate", action="store_true", help="in virtual time, for an outage of hours")
    parser.add_argument("--plane-count", type=int, default=10, help="each has 15 satellites")
    parser.add_argument("--rate-mbps", type=float, default=3000)
    parser.add_argument("--files-per-s", type=float, default=1000)
    parser.add_argument("--huge-bytes", type=float, default=10e9)
    parser.add_argument("--outage-s", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if {"store", "hang"} & set(options.cases) and (options.simulate or options.store != "s3"):
        parser.error("the cases store and hang need real processes and --store s3")
    has_violation = False
    for case in options.cases:
        with ExitStack() as cleanup:
            directory = Path(tempfile.mkdtemp(prefix=f"{case}-", dir=options.directory))
            if not options.keep:
                cleanup.callback(shutil.rmtree, directory)
            write_case(directory / "scenario", case, options)
            figures = run_scenario(directory, case, options) | summarize_run(directory / "run", case, options)
            has_violation |= bool(figures["violations_by_promise"])
            print(json.dumps({"case": case} | figures), flush=True)
    return int(has_violation)


if __name__ == "__main__":
    sys.exit(main())
