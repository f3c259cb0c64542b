#!/usr/bin/python3
"""Runs one host's part of a benchmark that full_size.py has prepared, with the requirements of run_host.sh.

Start `run` on all hosts within a few seconds of each other. The first hosts hold the ground nodes and the stores. The
last holds the catalog's database, and announces the start time. The servers stay until `stop` or the next `run`,
because the other hosts' checks read from them.

With --faults, one ground host loses three quarters of its CPU time. The hosts' operator applies the other two faults of
plan.json: cut one host off from the others, and cut the power of another, then `run` that one again with --resume.
"""

import argparse
import fcntl
import io
import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

START_TIME_PORT = 9001
START_TIMEOUT_S = 30
DATABASE_USER = "nobody"  # PostgreSQL refuses to run as root.
CPU_THEFT_PERIOD_S = 0.02
CPU_THEFT_FRACTION = 0.75
LOG_TAIL_BYTES = 50_000


def stop_previous_run(work_directory: Path) -> None:
    """The processes of a run hold the lock of a file that has the ID of their process group."""
    with suppress(FileNotFoundError), (work_directory / "process_group").open() as group_file:
        try:
            fcntl.flock(group_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            with suppress(ProcessLookupError):
                os.killpg(int(group_file.read()), signal.SIGKILL)
            fcntl.flock(group_file, fcntl.LOCK_EX)
    for name in ("part", "store", "database"):
        shutil.rmtree(work_directory / name, ignore_errors=True)


def register_process_group(work_directory: Path) -> int:
    """Returns the descriptor of the lock, which every server must inherit."""
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    descriptor = os.open(work_directory / "process_group", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, str(os.getpid()).encode())
    return descriptor


def start_database(programs: Path, directory: Path, password: str, lock_descriptor: int) -> None:
    directory.mkdir()
    (directory / "password").write_text(password)
    shutil.chown(directory, DATABASE_USER)
    options: dict[str, Any] = {"user": DATABASE_USER, "cwd": directory}
    subprocess.run([programs / "initdb", "-D", "data", "-U", "crossflow", "--pwfile", "password", "-A", "scram-sha-256",
                    "-E", "UTF8", "--no-locale", "--no-sync"], check=True, **options)  # fmt: skip
    with (directory / "data/pg_hba.conf").open("a") as rules:
        rules.write("host all all all scram-sha-256\n")
    command = [str(programs / "postgres"), "-D", "data", "-h", "0.0.0.0", "-k", "", "-N", "1000", "-B", "1GB"]
    server = subprocess.Popen(command, pass_fds=[lock_descriptor], **options)
    while subprocess.run([programs / "pg_isready", "-qh", "127.0.0.1"], check=False).returncode != 0:
        if server.poll() is not None:
            sys.exit(f"postgres exited with code {server.returncode}")
        time.sleep(0.1)


def announce_start_time(start_time: float, host_count: int) -> None:
    with socket.create_server(("", START_TIME_PORT), backlog=host_count) as server:
        server.settimeout(START_TIMEOUT_S)
        for _ in range(host_count - 1):
            with server.accept()[0] as connection:
                connection.sendall(str(start_time).encode())


def request_start_time(host: str) -> float:
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError), socket.create_connection((host, START_TIME_PORT), START_TIMEOUT_S) as connection:
            return float(connection.makefile().read())
        time.sleep(0.2)
    sys.exit(f"{host} announced no start time within {START_TIMEOUT_S} s")


def steal_cpu_time(core: int, start_time: float, end_time: float) -> None:
    """As a hypervisor does, takes the same part of each period from every program on the core."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    time.sleep(max(0, start_time - time.time()))
    while (now := time.time()) < end_time:
        if (phase_s := now % CPU_THEFT_PERIOD_S) > CPU_THEFT_FRACTION * CPU_THEFT_PERIOD_S:
            time.sleep(CPU_THEFT_PERIOD_S - phase_s)


def write_result(part_directory: Path, path: Path) -> None:
    with tarfile.open(path, "w:xz") as archive:
        for record in part_directory.glob("partial_record.cbor"):
            archive.add(record, record.name)
        for log in part_directory.glob("nodes/*/node.log"):
            tail = log.read_bytes()[-LOG_TAIL_BYTES:]
            entry = tarfile.TarInfo(f"{log.parent.name}.log")
            entry.size = len(tail)
            archive.addfile(entry, io.BytesIO(tail))


def run_host(options: argparse.Namespace) -> int:
    invocation_time = time.time()
    prepared, work_directory = options.prepared.resolve(), options.work_directory.resolve()
    plan, hosts = json.loads((prepared / "plan.json").read_text()), options.hosts.split(",")
    if len(hosts) != plan["host_count"]:
        sys.exit(f"--hosts names {len(hosts)} hosts, but {prepared} is for {plan['host_count']}")
    secret = (prepared / "secret").read_text()
    work_directory.mkdir(parents=True, exist_ok=True)
    if not options.resume:
        stop_previous_run(work_directory)
    lock_descriptor = register_process_group(work_directory)
    for name in ("rmem_max", "wmem_max"):
        Path("/proc/sys/net/core", name).write_text(str(64 << 20))

    start_time_path = work_directory / "start_time"
    if options.resume:
        start_time = float(start_time_path.read_text())
    elif options.host_index == len(hosts) - 1:
        if options.postgresql:
            start_database(options.postgresql.resolve(), work_directory / "database", secret, lock_descriptor)
        announce_start_time(start_time := round(invocation_time + plan["start_delay_s"], 3), len(hosts))
    else:
        start_time = request_start_time(hosts[-1])
    with start_time_path.open("w") as start_time_file:
        print(start_time, file=start_time_file, flush=True)
        os.fsync(start_time_file)

    thieves = []
    if options.faults and options.host_index == plan["slow_host"]:
        interval = (start_time, start_time + plan["end_s"])
        thieves = [multiprocessing.Process(target=steal_cpu_time, args=(core, *interval), daemon=True)
                   for core in os.sched_getaffinity(0)]  # fmt: skip
    for thief in thieves:
        thief.start()

    command = [Path(__file__).with_name("run_host.sh"), options.hosts, options.host_index, plan["ground_host_count"]]
    command += [work_directory / "store", prepared / ("faults" if options.faults else "scenario"), "--quiet"]
    command += ["--output", work_directory / "part", "--placement", prepared / "placement.csv"]
    command += ["--keys", prepared / "keys", "--start-time", start_time, "--pack-bytes", options.pack_bytes]
    command += ["--sample-program", "minio", "--sample-program", "postgres"]
    if options.faults and options.host_index == plan["power_loss"]["host"]:
        command += ["--keep-files"] + ["--resume"] * options.resume
    if options.poll_interval_ms:
        command += ["--poll-interval-ms", options.poll_interval_ms]
    if options.node_executable:
        command += ["--node-executable", options.node_executable.resolve()]
    if options.postgresql:
        command += ["--catalog", f"postgresql://crossflow@{hosts[-1]}/postgres"]
    environment = {"AWS_ACCESS_KEY_ID": "crossflow", "AWS_SECRET_ACCESS_KEY": secret, "PGPASSWORD": secret}
    environment["MINIO_API_DELETE_CLEANUP_INTERVAL"] = "10s"  # By default, a deleted object stays for 5 minutes.
    exit_code = subprocess.call(list(map(str, command)), env=os.environ | environment, pass_fds=[lock_descriptor])
    write_result(work_directory / "part", options.result)
    if any(thief.exitcode for thief in thieves):
        sys.exit("this host was not slowed down")
    return exit_code


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run")
    run.add_argument("prepared", type=Path)
    run.add_argument("--hosts", required=True, help="names or addresses, separated by commas")
    run.add_argument("--host-index", type=int, required=True)
    run.add_argument("--result", type=Path, required=True, help="the .tar.xz file for `full_size.py summarize`")
    run.add_argument("--pack-bytes", type=int, default=0, help="see `crossflow emulate --help`")
    run.add_argument("--poll-interval-ms", type=float, help="see `crossflow emulate --help`")
    run.add_argument("--node-executable", type=Path, help="see `crossflow emulate --help`")
    run.add_argument("--postgresql", type=Path, help="use a catalog, served by the programs in this directory")
    run.add_argument("--faults", action="store_true")
    run.add_argument("--resume", action="store_true")
    run.set_defaults(handler=run_host)
    stop = commands.add_parser("stop")
    stop.set_defaults(handler=lambda options: stop_previous_run(options.work_directory))
    for command in run, stop:
        command.add_argument("--work-directory", type=Path, required=True, help="for the spools, stores and database")
    options = parser.parse_args()
    sys.exit(options.handler(options))


if __name__ == "__main__":
    main()
