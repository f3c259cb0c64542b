#!/usr/bin/python3
"""Records what clients send and receive while all parts of a deployment fail, and checks the promises against it.

Odd seeds use PostgreSQL with a synchronous standby, and even ones the default SQLite file. A seed fixes each thread's
choices, but not their interleaving. Each run has its own namespaces, so the command needs root. It exits with 1 after a
violation, and keeps that run's directory. CROSSFLOW_BINARY selects the executable.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from audit.deployment.checks import find_violations
from audit.deployment.record import read_record, summarize_record
from audit.deployment.run import FAULT_GROUPS, PROCEDURES, record_run

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--ipc", "--pid", "--mount-proc", "--kill-child"]


def check_run(directory: Path) -> bool:
    events = read_record(directory / "record.jsonl")
    violations = find_violations(events)
    lines = [f"{'FAILED' if violations else 'PASSED'} {directory}", *summarize_record(events)]
    for check, details in violations.items():
        lines += [f"VIOLATED: {check}, {len(details)} times", *(f"  {detail}"[:1200] for detail in details[:3])]
    print("\n  ".join(lines), flush=True)
    return not violations


def audit_seed(arguments: argparse.Namespace, seed: int) -> bool:
    directory = Path(tempfile.mkdtemp(prefix=f"audit-{seed}-", dir=arguments.output)).resolve()
    directory.chmod(0o755)  # PostgreSQL runs as its own user.
    with (directory / "audit.log").open("w") as log:
        subprocess.run([*UNSHARE_COMMAND, sys.executable, os.path.abspath(__file__), *sys.argv[1:], f"--seed={seed}",
                        "--record-here"], cwd=directory, stdout=log, stderr=log,
                       env=os.environ | {"TMPDIR": str(directory)})
    has_passed = check_run(directory)
    if has_passed and not arguments.keep:
        shutil.rmtree(directory)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=2, help="the number of seeds (default: 2)")
    parser.add_argument("--jobs", type=int, default=2, help="concurrent runs, of about a core each (default: 2)")
    parser.add_argument("--duration", type=float, default=180, help="seconds of faults in each run (default: 180)")
    parser.add_argument("--fault-interval", type=float, default=10, help="scales the seconds between faults")
    parser.add_argument("--faults", nargs="*", choices=FAULT_GROUPS + PROCEDURES, default=FAULT_GROUPS + PROCEDURES)
    parser.add_argument("--output", type=Path, help="the parent of the runs' directories (default: TMPDIR)")
    parser.add_argument("--keep", action="store_true", help="also keep the directory of a run that passes")
    parser.add_argument("--check", type=Path, nargs="+", help="only check the records in these directories")
    parser.add_argument("--record-here", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.record_here:
        assert os.getpid() == 1, "--record-here changes mounts and packet filters, and needs its own namespaces"
        record_run(arguments.seed, arguments.duration, arguments.seed % 2 == 1, arguments.faults,
                   arguments.fault_interval)
        return 0
    if arguments.check:
        return 0 if all(list(map(check_run, arguments.check))) else 1
    with ThreadPoolExecutor(arguments.jobs) as executor:
        seeds = range(arguments.seed, arguments.seed + arguments.count)
        return 0 if all(list(executor.map(partial(audit_seed, arguments), seeds))) else 1


if __name__ == "__main__":
    sys.exit(main())
