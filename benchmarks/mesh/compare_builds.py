"""Simulates scenarios with two builds over several seeds, and prints each difference with its noise.

A build is an executable, optionally followed by options of `crossflow simulate`, as one argument. Runs are kept under
the hash of both, so a baseline is simulated only once.
"""

import argparse
import hashlib
import json
import math
import os
import shlex
import shutil
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any

from quarter_fleets import QUARTER_FLEETS
from write_scenarios import SCENARIO_NAMES, write_named_scenario

FIGURES = [
    "efficiency", "min_share_ratio", "ideal_min_share_ratio", "small_p99_s", "medium_p50_s", "medium_p99_s",
    "mean_hop_count",
]


@dataclass(frozen=True)
class Build:
    directory: Path
    options: list[str]


def copy_build(command: str, scale: str, output_directory: Path) -> Build:
    """The copy lets the caller rebuild the executable while the runs continue."""
    name, *options = shlex.split(command) + ["--scale", scale]
    executable = Path(name).with_name("crossflow-testbed")
    if not executable.exists():  # Version 0.3.0 has one executable.
        executable = Path(name)
    digest = hashlib.sha256(executable.read_bytes() + shlex.join(options).encode()).hexdigest()
    directory = output_directory / digest[:10]
    if not directory.exists():
        directory.mkdir(parents=True)
        shutil.copy(executable, directory / "crossflow")
    return Build(directory, options)


def simulate_scenario(build: Build, name: str, seed: int) -> dict[str, Any]:
    run_directory = build.directory / name / f"seed{seed}"
    if not (run_directory / "summary.json").exists():
        scenario = write_named_scenario(build.directory / "scenarios", name, seed)
        command = [str(build.directory / "crossflow"), "simulate", str(scenario), "--output", str(run_directory)]
        result = subprocess.run(
            [*command, "--no-payload", "--threads", "1", "--quiet", *build.options], capture_output=True, text=True
        )
        if result.returncode not in (0, 1):  # A violated promise appears in the table.
            raise RuntimeError(f"{name} with seed {seed} exited with {result.returncode}: {result.stderr}")
    summary: dict[str, Any] = json.loads((run_directory / "summary.json").read_text())
    return summary


def format_values(values: list[float | None]) -> str:
    return " ".join("-" if value is None else f"{value:.3g}" for value in values)


def format_difference(baseline: list[float | None], candidate: list[float | None]) -> str:
    """Returns the mean difference between runs of the same seed, and twice its standard error."""
    differences = [new - old for old, new in zip(baseline, candidate) if old is not None and new is not None]
    if len(differences) < 2:
        return "-"
    mean, noise = statistics.mean(differences), 2 * statistics.stdev(differences) / math.sqrt(len(differences))
    return f"{mean:+.3f} ± {noise:.3f}" + " *" * (abs(mean) > noise)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baseline")
    parser.add_argument("candidate")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIO_NAMES, default=list(QUARTER_FLEETS), metavar="NAME")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3, 4])
    parser.add_argument("--figures", nargs="+", default=FIGURES, help="keys of summary.json")
    parser.add_argument("--scale", default="0.02")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--output", type=Path, default=Path("runs/compare"))
    options = parser.parse_args()
    builds = [copy_build(command, options.scale, options.output) for command in (options.baseline, options.candidate)]
    if builds[0] == builds[1]:
        parser.error("baseline and candidate are the same executable with the same options")
    print(f"The runs are in {builds[0].directory} and {builds[1].directory}. * marks a difference beyond the noise.\n")
    print("| scenario | figure | baseline | candidate | difference |\n" + "| --- " * 5 + "|")
    with ThreadPoolExecutor(options.jobs) as executor:
        futures = {
            (name, build.directory, seed): executor.submit(simulate_scenario, build, name, seed)
            for name, build, seed in product(options.scenarios, builds, options.seeds)
        }
        for name, figure in product(options.scenarios, options.figures):
            baseline, candidate = (
                [futures[name, build.directory, seed].result().get(figure) for seed in options.seeds]
                for build in builds
            )
            cells = format_values(baseline), format_values(candidate), format_difference(baseline, candidate)
            print(f"| {name} | {figure} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
