"""Writes small scenarios, starts `crossflow emulate`, and checks run records independently of the product."""

import csv
import hashlib
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from local_fleet import BINARY

# sat-0 reaches two stations over two relays. Each downlink carries about 2.3 MB a second.
LINKS = """start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps,delay_ms,loss,corrupt
0,999,sat-0,0,sat-1,1,50,,5,0.05,0.01
0,999,sat-0,1,sat-2,0,50,,8,0.1,
0,999,sat-1,0,sat-2,1,50,,3,0.02,
0,999,sat-1,4,gs-0,0,20,2,4,0.05,
0,999,sat-2,4,gs-1,0,20,2,4,0.05,
"""
NODES = "node,role,domain\nsat-0,satellite,a\nsat-1,satellite,a\nsat-2,satellite,b\ngs-0,station\ngs-1,station\n"
PROCESS_COUNT = 7


def write_scenario(parent: Path, transfers: str, faults: str = "", settings: str = "duration_s = 50") -> Path:
    """A duration below 60 s has no fairness window, so the verdict does not depend on the machine's load."""
    directory = parent / "scenario"
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_text(f"ground_nodes = 2\n{settings}\n")
    (directory / "nodes.csv").write_text(NODES)
    (directory / "links.csv").write_text(LINKS)
    (directory / "tenants.csv").write_text("tenant,weight\nimaging,2\nweather,1\n")
    (directory / "transfers.csv").write_text(f"start_s,node,tenant,size_bytes,duplicate_of\n{transfers}")
    (directory / "faults.csv").write_text(f"at_s,node,action,duration_s\n{faults}")
    return directory


@contextmanager
def start_emulation(scenario: Path, output: Path, *arguments: str | Path, **options: Any) -> Iterator[Any]:
    """Yields the launcher's process, and kills it at the end. `options` go to subprocess.Popen()."""
    command: list[str | Path] = [BINARY, "emulate", scenario, "--output", output, *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_until(process: Any, text: str) -> str:
    """Returns the first further line of the launcher's output that contains `text`."""
    return str(next(line for line in process.stdout if text in line))


def wait_for_exit(process: Any, exit_code: int = 0) -> str:
    """Returns the rest of the launcher's output."""
    output = str(process.communicate(timeout=300)[0])
    assert process.returncode == exit_code, output
    return output


def run_emulation(scenario: Path, output: Path, *arguments: str | Path, exit_code: int = 0, **options: Any) -> str:
    with start_emulation(scenario, output, "--warm-up", "1", *arguments, **options) as process:
        return wait_for_exit(process, exit_code)


def find_node_processes(output: Path) -> dict[str, int]:
    """Returns the process ID of each running node of the run in `output`."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            arguments = path.read_text(errors="replace").split("\0")
            if arguments[1:3] == ["node", "--config"] and Path(arguments[3]).is_relative_to(output):
                processes[Path(arguments[3]).parent.name] = int(path.parent.name)
    return processes


def read_summary(output: Path) -> Any:
    return json.loads((output / "summary.json").read_text())


def read_table(output: Path, name: str) -> list[dict[str, str]]:
    with (output / name).open(newline="") as file:
        return list(csv.DictReader(file))


def check_complete_record(output: Path) -> list[dict[str, str]]:
    """Asserts that every file was decoded, released once and acknowledged. Returns the rows of deliveries.csv."""
    summary = read_summary(output)
    assert summary["passed"] and summary["violations"] == [] and summary["unexpected_exit_count"] == 0
    assert summary["process_count"] == PROCESS_COUNT
    deliveries = read_table(output, "deliveries.csv")
    assert all(0 <= float(row["released_s"]) <= float(row["acknowledged_s"]) for row in deliveries)
    sizes = {row["file_id"]: int(row["size_bytes"]) for row in deliveries}
    assert summary["promises"][2]["checked_count"] == len(sizes)
    assert sum(int(row["decoded_bytes"]) for row in read_table(output, "progress.csv")) == sum(sizes.values())
    return deliveries


def check_kept_files(output: Path, deliveries: list[dict[str, str]]) -> None:
    for row in deliveries:
        assert hashlib.sha256((output / row["path"]).read_bytes()).hexdigest() == row["sha256"]
    assert set(output.glob("store/[!.]*/*/*")) == {output / row["path"] for row in deliveries}
