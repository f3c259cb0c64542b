#!/usr/bin/python3
"""Runs each single-machine case that has a speed target, and prints one line for each.

CROSSFLOW_BINARY selects the executable. A case that fails is reported, and the others still run.
"""

import argparse
import hashlib
import json
import subprocess
import sys
import timeit
from pathlib import Path

CASES = {
    "one_file": "compare_peers.py --cases one_file",
    "quic_one_connection": "compare_peers.py --cases quic_one_connection",
    "eight_files": "compare_peers.py --cases eight_files --scale 0.5",
    "quic_four_connections": "compare_peers.py --cases quic_four_connections --scale 0.5",
    "relay_four_cores": "chain_rates.py --cases relay --file-bytes 500000000 --relay-cores 4",
    "relay_one_core": "chain_rates.py --cases relay --file-bytes 250000000 --relay-cores 1",
    "ground_directory": "../store/store_targets.py --cases directory:16:500e6 --mtu 1500 --rate-mbps 64000",
    "ground_s3": "../store/store_targets.py --cases s3:16:500e6 --mtu 1500 --rate-mbps 32000",
    # The rate of one ground node in the full-size run.
    "ground_s3_slow": "../store/store_targets.py --cases s3:16:50e6 --mtu 1500 --rate-mbps 550 --source-count 16",
    "small_files": "node_targets.py --cases small_files",
    "idle": "node_targets.py --cases idle",
}
FIELDS = ["gbit_per_s", "cpu_s_per_gb", "ground_cpu_s_per_gb", "files_per_s", "cores", "acceptance_seconds",
          "cpu_seconds"]


def measure_sha256_seconds_per_gb() -> float:
    block = bytes(1_000_000)
    return timeit.timeit(lambda: hashlib.sha256(block), number=1000)


def summarize_case(name: str, output: str) -> str:
    figures = json.loads(output)
    summary = {field: figures[field] for field in FIELDS if field in figures}
    if name.startswith("relay"):
        summary = {
            "sustained_gbit_per_s": figures["sustained"]["gbit_per_s"],
            "relay_cpu_s_per_gb": round(8 / figures["gbit_per_cpu_s"]["relay-0"], 2),
        }
    elif name.startswith("quic"):  # A sync of a RAM disk costs nothing.
        summary["two_hashed_hops_s_per_gb"] = round(2 * (figures["cpu_s_per_gb"] + measure_sha256_seconds_per_gb()), 2)
    elif "max_rss_mib" in figures:
        summary["ground_mib"] = round(figures["max_rss_mib"]["ground"])
    return " ".join(f"{field}={value}" for field, value in summary.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--ram-directory", default="/dev/shm", help="for large files; needs 24 GB")
    options = parser.parse_args()
    has_failure = False
    for name in options.cases:
        script, *arguments = CASES[name].split()
        if script != "node_targets.py":  # Small files are synced to the disk of $TMPDIR.
            arguments += ["--directory", options.ram_directory]
        command = [sys.executable, str(Path(__file__).parent / script), *arguments]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        has_failure |= result.returncode != 0
        print(name, summarize_case(name, result.stdout) if result.returncode == 0 else "FAILED", flush=True)
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
