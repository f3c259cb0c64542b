"""Prints a Markdown table of the runs in RUNS/GROUP/SCENARIO/SEED, and draws the plots for which runs exist."""

import argparse
import json
import math
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

from run_figures import measure_fault_cost, measure_huge_file, measure_receipt_rate
from run_plots import Summaries, plot_endurance, plot_routing, plot_scaling

# Each column's summary key, and the function that selects its worst value.
COLUMNS = {
    "goodput_mbps": min, "efficiency": min, "min_share_ratio": min, "small_p50_s": max, "small_p99_s": max,
    "medium_p50_s": max, "medium_p99_s": max, "urgent_p99_s": max, "receipts_per_second": min,
    "non_innovative_fraction": max, "link_down_fraction": max, "control_fraction": max, "mean_hop_count": max,
    "round_cpu_p99_s": max, "max_control_core_fraction": max, "goodput_to_ecmp": min, "goodput_to_backpressure": min,
    "huge_file_share_fraction": min, "fault_goodput_loss": max, "fault_degraded_s": max,
}
LATENCIES = ["small_p50_s", "small_p99_s", "medium_p50_s", "medium_p99_s", "urgent_p99_s"]


def format_cell(key: str, samples: list[float | None]) -> str:
    """Returns the median, and the worst value of several."""
    values = [value for value in samples if value is not None]
    if not values:
        return "-"
    return f"{statistics.median(values):.3g}" + (f" ({COLUMNS[key](values):.3g})" if len(values) > 1 else "")


def read_run(directory: Path) -> dict[str, Any]:
    run: dict[str, Any] = json.loads((directory / "summary.json").read_text())
    for key in LATENCIES:
        # A class that has files and no latency has an unreleased file at that percentile.
        if run.get(key.split("_")[0] + "_file_count") and run[key] is None:
            run[key] = math.inf
    return run | measure_huge_file(directory) | measure_fault_cost(directory) | measure_receipt_rate(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path)
    parser.add_argument("--plots", type=Path, required=True, help="directory for the images")
    options = parser.parse_args()
    summaries: Summaries = defaultdict(list)
    for path in sorted(options.runs.glob("*/*/*/summary.json")):
        group, name, seed = path.parts[-4:-1]
        run = read_run(path.parent)
        for baseline in ("ecmp", "backpressure"):
            if group == "bargaining" and (other := options.runs / baseline / name / seed / path.name).exists():
                run[f"goodput_to_{baseline}"] = run["goodput_mbps"] / json.loads(other.read_text())["goodput_mbps"]
        summaries[group, name].append(run)

    print("| group | scenario | passed |", " | ".join(COLUMNS), "|\n" + "| --- " * (3 + len(COLUMNS)) + "|")
    for (group, name), runs in summaries.items():
        cells = [format_cell(key, [run.get(key) for run in runs]) for key in COLUMNS]
        print(f"| {group} | {name} | {sum(run['passed'] for run in runs)} of {len(runs)} |", " | ".join(cells), "|")
    if ("ecmp", "saturated") in summaries:
        plot_routing(summaries, options.plots / "routing.png")
    if all(("scale", name) in summaries for name in ("small", "saturated", "giant")):
        plot_scaling(summaries, options.plots / "scaling.png")
    if all(("endurance", name) in summaries for name in ("orbit", "soak")):
        directories = [min((options.runs / "endurance" / name).iterdir()) for name in ("orbit", "soak")]
        plot_endurance(directories, options.plots / "endurance.png")


if __name__ == "__main__":
    main()
