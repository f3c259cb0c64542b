"""The plots of docs/performance.md."""

import csv
import statistics
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.figure import Figure

Summaries = dict[tuple[str, str], list[dict[str, Any]]]
"""Maps a group and a scenario to the summary.json of each seed."""

ENDURANCE_BUCKET_S = 150


def create_figure(row_count: int, column_count: int) -> tuple[Any, Any]:
    figure = Figure(figsize=(12, 3 * row_count), dpi=90, layout="constrained")
    grid = figure.subplots(row_count, column_count)
    for axes in grid.flat:
        axes.spines[["top", "right"]].set_visible(False)
    return figure, grid


def plot_routing(summaries: Summaries, path: Path) -> None:
    figure, grid = create_figure(1, 2)
    names = [name for group, name in summaries if group == "ecmp" and name != "steady"]
    for axes, key, title in zip(grid, ["efficiency", "min_share_ratio"], ["Efficiency", "Worst share ratio"]):
        for index, group in enumerate(["bargaining", "backpressure", "ecmp"]):
            medians = [statistics.median(run[key] or 0 for run in summaries[group, name]) for name in names]
            axes.bar(np.arange(len(names)) + 0.28 * (index - 1), medians, 0.28, label=group)
        axes.set_xticks(range(len(names)), names, fontsize=8)
        axes.set(title=title, ylim=(0, 1.2))
    grid[0].legend(ncols=4, frameon=False, loc="upper center", fontsize=8)
    figure.savefig(path)


def plot_scaling(summaries: Summaries, path: Path) -> None:
    figure, grid = create_figure(1, 3)
    runs = [summaries["scale", name][0] for name in ("small", "saturated", "giant")]
    panels = [
        ("Control traffic per satellite, kB/s", "mean_control_bytes_per_second", 1e-3),
        ("Control CPU per satellite, % of a core", "mean_control_core_fraction", 100),
        ("Heap per satellite without payload, kB", "mean_satellite_heap_bytes", 1e-3),
    ]
    for axes, (title, key, factor) in zip(grid, panels):
        bars = axes.bar([f"{run['satellite_count']:,}" for run in runs], [run[key] * factor for run in runs])
        axes.bar_label(bars, fmt="%.3g")
        axes.set(title=title, xlabel="satellites", ymargin=0.15)
    figure.savefig(path)


def plot_series(axes: Any, table: Path, time_column: str, get_value: Callable[[dict[str, str]], float]) -> None:
    """Draws the median and the 99th percentile of each time bucket."""
    buckets = defaultdict(list)
    with table.open(newline="") as file:
        for row in csv.DictReader(file):
            buckets[max(0, float(row[time_column])) // ENDURANCE_BUCKET_S].append(get_value(row))
    for percentile in (50, 99):
        points = [(key * ENDURANCE_BUCKET_S / 60, np.percentile(buckets[key], percentile)) for key in sorted(buckets)]
        axes.plot(*zip(*points), label=f"p{percentile}")
    axes.set(xlabel="minutes", ylim=(0, 1.15 * axes.get_ylim()[1]))


def plot_endurance(directories: list[Path], path: Path) -> None:
    """`directories` are those of a simulated run and of an emulated one."""
    figure, grid = create_figure(2, 4)
    simulated, emulated = directories
    for axes, table, column, factor, title in [
        (grid[0, 0], simulated / "heap.csv", "heap_bytes", 1e-6, "Heap with disks and record, MB"),
        (grid[0, 1], simulated / "resources.csv", "relay_buffer_bytes", 1e-6, "Relay buffer per node, MB"),
        (grid[1, 0], emulated / "resources.csv", "rss_bytes", 1e-6, "Resident memory per node, MB"),
        (grid[1, 1], emulated / "resources.csv", "open_descriptors", 1, "File descriptors per node"),
        (grid[0, 2], simulated / "staging.csv", "staging_bytes", 1e-6, "Staging space, MB"),
        (grid[1, 2], emulated / "staging.csv", "staging_bytes", 1e-6, "Staging space, MB"),
    ]:
        time_column = "second" if table.stem == "heap" else "time_s"
        plot_series(axes, table, time_column, lambda row: float(row[column]) * factor)
        axes.set_title(title)
    for axes_row, directory, label in zip(grid, directories, ["Simulated", "Real processes"]):
        plot_series(axes_row[3], directory / "deliveries.csv", "start_s",
                    lambda row: float(row["released_s"] or "inf") - float(row["start_s"]))
        axes_row[3].set_title("Latency, s")
        axes_row[0].set_ylabel(label)
    grid[0, 0].legend(frameon=False)
    figure.savefig(path)
