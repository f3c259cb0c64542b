#!/usr/bin/python3
"""Times `crossflow send --wait` and a tuned QUIC peer alternately, and prints one JSON object per run.

Both cross the same impairment proxy, with 5% loss in each direction and a 20 ms round trip. The time starts with the
sending command. The CPU time covers that command and every node or receiver, but not the proxies. Only Crossflow
hashes, syncs, reads the stored file back and crosses a second link. scripts/install-quinn-peer.sh builds the peer.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from node_targets import (
    Figures,
    add_rates,
    check_contents,
    create_impaired_chain,
    get_child_cpu_seconds,
    measure_action,
    round_figures,
    run_in_background,
    run_proxy,
    start_connected,
    write_random_file,
)

from local_fleet import REPOSITORY, LocalFleet, create_fleet, find_free_port, wait_until  # isort: skip

# The best values of a search at this loss and round trip. The connections share the window.
QUIC_WINDOW_BYTES = 32 << 20
QUIC_BLOCK_BYTES = 256 << 10
# With these thresholds, glibc reuses freed blocks instead of unmapping them.
QUIC_COMMAND = ["env", f"MALLOC_MMAP_THRESHOLD_={32 << 20}", f"MALLOC_TRIM_THRESHOLD_={1 << 30}"]
QUIC_COMMAND += [str(REPOSITORY / "build/quinn/quinn_transfer")]


def run_crossflow_case(fleet: LocalFleet, options: argparse.Namespace, file_count: int, file_bytes: int) -> Figures:
    file_bytes = int(file_bytes * options.scale)
    paths = [write_random_file(fleet.directory / f"{index}.bin", file_bytes) for index in range(file_count)]
    arguments: list[str | Path] = [*paths]
    if options.move:
        arguments.append("--move")
        (fleet.directory / "expected").mkdir()
        paths = [Path(shutil.copy(path, fleet.directory / "expected")) for path in paths]
        os.sync()
    with create_impaired_chain(fleet, 0, options), ThreadPoolExecutor() as executor:
        start_connected(fleet)
        source = fleet.nodes["source"]
        transfers: list[Figures] = []
        start_cpu, start_time = get_child_cpu_seconds(), time.monotonic()

        def measure_delay(counter: str, count: int) -> float:
            wait_until(lambda: source.get_report()["sender"][counter] >= count, 600)
            return time.monotonic() - start_time

        first_packet = executor.submit(measure_delay, "original_symbols", 1)
        acceptance = executor.submit(measure_delay, "accepted_files", file_count)
        figures = measure_action(fleet, lambda: transfers.extend(source.send_files("--wait", *arguments)))
        figures["cpu_seconds"]["client"] = get_child_cpu_seconds() - start_cpu
        figures |= {"first_packet_seconds": first_packet.result(), "acceptance_seconds": acceptance.result()}
    release_paths = {transfer["name"]: fleet.get_release_path(transfer) for transfer in transfers}
    for path in paths:
        check_contents(path, release_paths[path.name])
    return add_rates(figures, file_count * file_bytes)


def write_quic_keys(directory: Path) -> None:
    commands = [
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout key.pem -subj /CN=localhost"
        " -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE -outform DER -out certificate.der",
        "openssl pkcs8 -topk8 -nocrypt -in key.pem -outform DER -out key.der",
    ]
    for command in commands:
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def run_quic_case(fleet: LocalFleet, options: argparse.Namespace, connection_count: int, size_bytes: int) -> Figures:
    """The connections share the blocks of one file, so none of them ends early."""
    size_bytes = int(size_bytes * options.scale)
    input_path = write_random_file(fleet.directory / "input.bin", size_bytes)
    output_path = fleet.directory / "output.bin"
    write_quic_keys(fleet.directory)
    settings = [size_bytes, fleet.directory, QUIC_WINDOW_BYTES // connection_count, QUIC_BLOCK_BYTES]
    ports = [find_free_port() for _ in range(connection_count)]
    with ExitStack() as stack:
        proxy_ports = [stack.enter_context(run_proxy(f"127.0.0.1:{port}", options)) for port in ports]
        receiver_command = [*QUIC_COMMAND, "receive", output_path, *settings, *(f"{port}:0" for port in ports)]
        receiver = stack.enter_context(subprocess.Popen(list(map(str, receiver_command))))
        stack.callback(receiver.kill)
        wait_until(lambda: all(f":{port:04X} " in Path("/proc/net/udp").read_text() for port in ports + proxy_ports))
        start_cpu, start_time = get_child_cpu_seconds(), time.monotonic()
        with run_in_background(*QUIC_COMMAND, "send", input_path, *settings, *(f"0:{port}" for port in proxy_ports)):
            wait_until(lambda: receiver.poll() is not None, 600)
            seconds, receiver_cpu = time.monotonic() - start_time, get_child_cpu_seconds() - start_cpu
        cpu_seconds = {"sender": get_child_cpu_seconds() - start_cpu - receiver_cpu, "receiver": receiver_cpu}
    check_contents(input_path, output_path)
    return add_rates({"seconds": seconds, "cpu_seconds": cpu_seconds}, size_bytes)


CASES: dict[str, Callable[[LocalFleet, argparse.Namespace], Figures]] = {
    "one_file": partial(run_crossflow_case, file_count=1, file_bytes=2 * 10**9),
    "quic_one_connection": partial(run_quic_case, connection_count=1, size_bytes=2 * 10**9),
    "eight_files": partial(run_crossflow_case, file_count=8, file_bytes=10**9),
    "quic_four_connections": partial(run_quic_case, connection_count=4, size_bytes=8 * 10**9),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="for inputs, spools and the store; needs 24 GB; default $TMPDIR")
    parser.add_argument("--rate-mbps", type=float, default=25_000, help="of each link")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of each file")
    parser.add_argument("--move", action="store_true", help="lets the spool rename the files instead of copying them")
    parser.set_defaults(impairment="proxy")
    options = parser.parse_args()
    for name in options.cases * options.repeats:
        with create_fleet(options.directory) as fleet:
            figures = {"case": name} | CASES[name](fleet, options)
            del figures["gbit_per_cpu_s"]
            print(json.dumps(round_figures(figures)), flush=True)


if __name__ == "__main__":
    main()
