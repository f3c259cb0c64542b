#!/usr/bin/env python3
"""Times an operator's queries and commands on a running fleet, and samples the age of its telemetry.

Each time runs from the start of a `crossflow` process to its exit. No command changes a transfer.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, wait_until  # noqa: E402

COMMAND_TIMEOUT_S = 20
TARGET_AGE_S = 5


class Measurements:
    def __init__(self) -> None:
        self.samples_s: dict[str, list[float]] = defaultdict(list)
        self.failure_counts = Counter[str]()
        self.late_reports: list[tuple[float, str, int]] = []

    def run_command(self, label: str, *arguments: str) -> str:
        """Returns the output. The time of a failed command counts too."""
        start = time.monotonic()
        result = subprocess.run([BINARY, *arguments], capture_output=True, text=True)
        self.samples_s[label].append(time.monotonic() - start)
        # A satellite that refuses to change a finished transfer has answered.
        if result.returncode != 0 and "state is acknowledged" not in result.stderr:
            self.failure_counts[label] += 1
            print(*arguments, "failed:", result.stderr or result.stdout, file=sys.stderr)
        return result.stdout

    def measure_round(self, generator: random.Random) -> None:
        nodes = json.loads(self.run_command("fleet status --json", "fleet", "status", "--json"))["nodes"]
        satellites = [node for node in nodes if node["role"] == "satellite"]
        self.late_reports += [(node["age_s"], node["name"], node["uptime_s"]) for node in satellites
                              if node["age_s"] > TARGET_AGE_S]
        self.samples_s[f"telemetry age of {len(satellites)} satellites"] += [node["age_s"] for node in satellites]
        name = generator.choice(satellites)["name"]
        for query in "status", "tenants", "commands":
            self.run_command(f"fleet {query}", "fleet", query)
        self.run_command("fleet status NODE", "fleet", "status", name)
        self.run_command("usage", "usage")
        timeout = f"--timeout={COMMAND_TIMEOUT_S}"
        self.run_command("command: fleet logs", "fleet", "logs", name, "--lines=5", timeout)
        transfers = json.loads(self.run_command("fleet transfers --json", "fleet", "transfers", "--json"))["transfers"]
        # The largest of a sample is the least likely to finish before the command arrives.
        sample = generator.choices(transfers, k=20)
        transfer = max(sample, key=lambda item: int(item["size_bytes"] - item["sent_bytes"]))
        key = f"{transfer['tenant']}/{transfer['file_id']}"
        self.run_command("status FILE", "status", key)
        self.run_command("command: fleet priority", "fleet", "priority", key, transfer["priority"], timeout)

    def print_table(self) -> None:
        print(f"{'SECONDS':34} {'COUNT':>7} {'FAILED':>7} {'MEDIAN':>7} {'P99':>7} {'MAXIMUM':>7}")
        for label, samples in sorted(self.samples_s.items()):
            samples.sort()
            values = (f"{samples[index]:7.3f}" for index in (len(samples) // 2, len(samples) * 99 // 100, -1))
            print(f"{label:34} {len(samples):7} {self.failure_counts[label]:7}", *values)
        print(f"{len(self.late_reports)} ages exceed {TARGET_AGE_S} s. The highest, with their satellites' uptimes:",
              *sorted(self.late_reports)[-5:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output", type=Path, help="the output directory of the `crossflow emulate` that runs ground-0")
    parser.add_argument("--keys", type=Path, help="that command's --keys, if it has any")
    parser.add_argument("--delay", type=float, default=10, help="seconds from the first release to the measurement")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    options = parser.parse_args()
    store = options.output / "store"
    os.environ["CROSSFLOW_SOCKET"] = str(options.output / "nodes/ground-0/api.sock")
    os.environ["CROSSFLOW_KEYS"] = str(options.keys or options.output / "nodes/.keys")
    os.environ["CROSSFLOW_STORE"] = str(store)
    wait_until(lambda: any(store.glob("[!.]*/*")), timeout_s=600, interval_s=1)
    time.sleep(options.delay)
    measurements, generator = Measurements(), random.Random(1)
    deadline = time.monotonic() + options.duration
    while time.monotonic() < deadline:
        measurements.measure_round(generator)
    measurements.print_table()


if __name__ == "__main__":
    main()
