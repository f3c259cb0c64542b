#!/usr/bin/env python3
"""Checks the promises from outside, on real nodes under load, faults and mistakes. Exits with 1 if one is violated.

The seed fixes each user's files and each node's faults, but not their interleaving.
CROSSFLOW_BINARY selects the binary.
"""

import argparse
import json
import shutil
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path

from audit.catalog_run import record_catalog_run
from audit.checks import find_violations
from audit.command_checks import find_command_violations
from audit.command_run import record_command_run
from audit.fault_run import record_fault_run, record_mistake_run
from audit.history import History
from audit.share_run import MIN_SHARE_RATIO, measure_share_ratios
from local_fleet import LocalFleet, create_fleet


def save_evidence(fleet: LocalFleet, history: History) -> None:
    output_directory = Path(tempfile.mkdtemp(prefix="crossflow-audit-"))
    with suppress(shutil.Error):  # Sockets and tombstones cannot be copied.
        shutil.copytree(fleet.directory, output_directory, dirs_exist_ok=True)
    (output_directory / "history.jsonl").write_text("".join(json.dumps(asdict(event)) + "\n" for event in history))
    print(f"The history, logs and disks are in {output_directory}")


def audit_run(record_history: Callable[[LocalFleet], History],
              check_history: Callable[[History], dict[str, History]] = find_violations) -> bool:
    with create_fleet() as fleet:
        history = record_history(fleet)
        for kind in "fault", "mistake", "submit", "watch", "cancel", "pause", "final", "release", "upload", "command":
            counts = Counter(event.outcome for event in history if event.kind == kind)
            if counts:
                print(f"{kind}: " + ", ".join(f"{count} {outcome}" for outcome, count in counts.most_common()))
        violations = check_history(history)
        for check, events in violations.items():
            print(f"VIOLATED: {check}, by {len(events)} events", *events[:3], sep="\n  ")
        if violations:
            save_evidence(fleet, history)
        return not violations


def audit_shares() -> bool:
    with create_fleet() as fleet:
        ratios = measure_share_ratios(fleet)
    print("share ratios: " + ", ".join(f"{tenant} {ratio:.2f}" for tenant, ratio in ratios.items()))
    return min(ratios.values()) >= MIN_SHARE_RATIO


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="seed of the workload and the faults")
    parser.add_argument("--duration", type=float, default=120, help="seconds of load and faults")
    parser.add_argument("--fault-interval", type=float, default=10, help="mean seconds between one node's faults")
    parser.add_argument("--skip-shares", action="store_true", help="omit the 70 s measurement of the tenants' shares")
    parser.add_argument("--only-shares", action="store_true", help="run only that measurement")
    parser.add_argument("--only-commands", action="store_true", help="check only commands and the release log")
    parser.add_argument("--only-catalog", choices=["sqlite", "postgres"], help="check only the faults of a catalog")
    parser.add_argument("--bucket", action="store_true", help="with --only-catalog, add a bucket and a delivery")
    parser.add_argument("--two-copies", action="store_true", help="with --only-catalog, add a store and a second copy")
    arguments = parser.parse_args()
    seed, interval_s = arguments.seed, arguments.fault_interval
    if arguments.only_catalog:
        has_postgres = arguments.only_catalog == "postgres"
        return 0 if audit_run(lambda fleet: record_catalog_run(
            fleet, seed, arguments.duration, has_postgres, arguments.bucket, (), 1 + arguments.two_copies)) else 1
    has_passed = True
    if not arguments.only_shares and not arguments.only_commands:
        has_passed &= audit_run(lambda fleet: record_fault_run(fleet, seed, arguments.duration, interval_s))
        has_passed &= audit_run(lambda fleet: record_mistake_run(fleet, seed, interval_s))
    if not arguments.only_shares:
        has_passed &= audit_run(lambda fleet: record_command_run(fleet, seed, arguments.duration / 2, interval_s),
                                find_command_violations)
    has_passed &= arguments.skip_shares or arguments.only_commands or audit_shares()
    print("PASSED" if has_passed else "FAILED")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
