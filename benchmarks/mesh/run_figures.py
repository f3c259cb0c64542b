"""Figures that only some scenarios have, computed from the tables of a run record."""

import csv
import statistics
from pathlib import Path

Row = dict[str, str]

# The tenant and the satellite of the 200 GB file in the scenario huge_beside_small.
MIXED_TENANT = "mixed"
HUGE_FILE_NODE = "sat-0000"

FAULT_WINDOW_S = 10
DEGRADED_LOSS = 0.02


def read_rows(path: Path) -> list[Row]:
    return list(csv.DictReader(path.read_text().splitlines()))


def measure_huge_file(run_directory: Path) -> dict[str, float]:
    """Returns the part of its tenant's share that the 200 GB file received.

    The record has the progress of flows and not of files, so the satellite's released files are subtracted. A small
    file that is in progress at the end still counts as a part of the large one.
    """
    shares = [row for row in read_rows(run_directory / "shares.csv") if row["tenant"] == MIXED_TENANT]
    if not shares:
        return {}
    end_s = int(shares[-1]["second"]) + 1

    def sum_flow_bytes(table: str, time_column: str, bytes_column: str) -> float:
        return sum(
            float(row[bytes_column]) for row in read_rows(run_directory / table)
            if (row["node"], row["tenant"]) == (HUGE_FILE_NODE, MIXED_TENANT)
            and float(row[time_column] or end_s) < end_s
        )

    decoded_bytes = sum_flow_bytes("progress.csv", "second", "decoded_bytes")
    released_bytes = sum_flow_bytes("deliveries.csv", "released_s", "size_bytes")
    share_bytes = sum(float(row["share_bytes"]) for row in shares)
    return {"huge_file_share_fraction": (decoded_bytes - released_bytes) / share_bytes}


def measure_receipt_rate(run_directory: Path) -> dict[str, float]:
    """Returns the mean rate of acknowledgements in the scenarios whose uplink limits it."""
    if not run_directory.parent.name.startswith("receipts_"):
        return {}
    rows = read_rows(run_directory / "deliveries.csv")
    times = [float(row["acknowledged_s"]) for row in rows if row["acknowledged_s"]]
    return {"receipts_per_second": len(times) / (max(times) - min(times)) if len(set(times)) > 1 else 0}


def measure_fault_cost(run_directory: Path) -> dict[str, float]:
    """Compares the efficiency of each of the 10 s after a fault with the mean of the 10 s before it.

    Returns the largest relative loss in one second, and the most seconds in which one fault cost more than 2%.
    """
    efficiencies = [
        float(row["decoded_bytes"]) / max(1.0, float(row["bound_bytes"]))
        for row in read_rows(run_directory / "goodput.csv")
    ]
    losses_by_fault = []
    for fault in read_rows(run_directory / "faults.csv"):
        second = int(float(fault["at_s"]))
        before, after = efficiencies[:second][-FAULT_WINDOW_S:], efficiencies[second:][:FAULT_WINDOW_S]
        if any(before) and after:
            losses_by_fault.append([1 - efficiency / statistics.mean(before) for efficiency in after])
    if not losses_by_fault:
        return {}
    return {
        "fault_goodput_loss": max(max(losses) for losses in losses_by_fault),
        "fault_degraded_s": max(sum(loss > DEGRADED_LOSS for loss in losses) for losses in losses_by_fault),
    }
