"""Measures the CPU time and peak memory of `crossflow plan import` on ION plans for 600 satellites."""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from planned_links import generate_links

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/crossflow"


def write_ion_plan(path: Path, day_count: float) -> int:
    """Writes a contact for each direction of each link. Returns the number of links."""
    link_count = 0
    with path.open("w") as file:
        for start_s, end_s, first, second, _ in generate_links(day_count):
            for source, destination in (first, second), (second, first):
                file.write(f"a contact +{start_s} +{end_s} {source + 1} {destination + 1} 125000000\n")
            link_count += 1
    return link_count


def measure_import(binary: Path, plan_path: Path, expected_link_count: int) -> str:
    output_path = plan_path.with_suffix(".csv")
    command = [str(binary), "plan", "import", str(plan_path), "--output", str(output_path), "--delay-ms", "8"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise subprocess.CalledProcessError(os.waitstatus_to_exitcode(status), command)
    with output_path.open("rb") as output:
        link_count = sum(1 for _ in output) - 1
    output_path.unlink()
    if link_count != expected_link_count:
        raise RuntimeError(f"{binary} wrote {link_count} links, expected {expected_link_count}")
    return f"{usage.ru_utime + usage.ru_stime:.2f} CPU s, {usage.ru_maxrss / 1024:.0f} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=float, nargs="+", default=[7, 70], help="plan lengths; 70 needs 3 GB of disk")
    parser.add_argument("--binaries", type=Path, nargs="+", default=[DEFAULT_BINARY], help="these run alternately")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="crossflow-import-") as directory:
        plan_path = Path(directory) / "plan.ionrc"
        for day_count in options.days:
            link_count = write_ion_plan(plan_path, day_count)
            print(f"{day_count:g} days: {2 * link_count:,} contacts, {plan_path.stat().st_size / 2**20:.0f} MiB")
            for binary in options.binaries * options.repeats:
                print(f"  {binary}: {measure_import(binary, plan_path, link_count)}", flush=True)


if __name__ == "__main__":
    main()
