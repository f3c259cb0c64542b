#!/usr/bin/python3
"""Prints the highest rate of a real relay node between two relay_peer processes, at 5% loss and a 20 ms round trip.

The relay has the default settings, and the last --cores cores to itself.
"""

import argparse
import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_fleet import BINARY, Node, create_fleet, find_free_port, wait_until  # noqa: E402

SYMBOL_BYTES = 1408
WARM_UP_S = 3
MEASURED_S = 4
# Set by veth_rate.sh: the relay's network namespace, behind a router that drops packets.
RELAY_NAMESPACE = os.environ.get("RELAY_NAMESPACE")
RELAY_HOST, PEER_HOST, LOSS_PERCENT = ("192.0.2.10", "192.0.2.6", 0) if RELAY_NAMESPACE else ("127.0.0.1",) * 2 + (5,)


def read_counters(relay: Node) -> Counter[str]:
    report = relay.get_report()
    return Counter(
        symbols=report["forwarder"]["relayed_symbols"] - report["ports"][1]["returned_symbols"],
        packets=report["ports"][1]["sent_data_packets"],
        cpu_seconds=report["process"]["cpu_seconds"],
        seconds=report["process"]["uptime_seconds"],
    )


def measure_relay(options: argparse.Namespace) -> str:
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    with create_fleet() as fleet, ExitStack() as cleanup:
        relay = fleet.add_node("relay", "satellite", listen=f"{RELAY_HOST}:{find_free_port()}")
        relay.binary = options.relay
        relay.command_prefix = ["taskset", "--cpu-list", ",".join(cores[-options.cores:])]
        if RELAY_NAMESPACE:
            relay.command_prefix += ["nsenter", f"--net={RELAY_NAMESPACE}"]
        peers = []
        for name, role in ("source", "satellite"), ("sink", "station"):
            fleet.issue_keys(role, name)
            address = f"{PEER_HOST}:{find_free_port()}"
            relay.settings["ports"].append({"rate_mbps": options.rate_mbps, "peer": address})
            command = ["taskset", "--cpu-list", ",".join(cores[: -options.cores]), BINARY.parent / "relay_peer"]
            command += [fleet.directory / "keys" / name, address, relay.settings["listen"]]
            peers.append(subprocess.Popen(list(map(str, [*command, options.rate_mbps, LOSS_PERCENT]))))
            cleanup.enter_context(peers[-1])
            cleanup.callback(peers[-1].kill)
        relay.start()
        wait_until(lambda: read_counters(relay)["symbols"] > 0, timeout_s=20)
        time.sleep(WARM_UP_S)
        first_counters = read_counters(relay)
        time.sleep(MEASURED_S)
        totals = read_counters(relay) - first_counters
        if any(peer.poll() is not None for peer in peers):
            sys.exit("a peer has failed")
        max_resident_bytes = relay.get_report()["process"]["max_resident_bytes"]
    gigabytes = totals["symbols"] * SYMBOL_BYTES / 1e9
    return (
        f"cores={options.cores} gbit_per_s={8 * gigabytes / totals['seconds']:.1f} "
        f"cpu_s_per_gb={totals['cpu_seconds'] / gigabytes:.2f} "
        f"busy_cores={totals['cpu_seconds'] / totals['seconds']:.2f} "
        f"packets_per_symbol={totals['packets'] / totals['symbols']:.2f} max_rss_mib={max_resident_bytes >> 20}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, choices=range(1, len(os.sched_getaffinity(0))), default=4, metavar="N")
    parser.add_argument("--rate-mbps", type=float, default=50_000, help="of each link")
    parser.add_argument("--relay", type=Path, default=BINARY, help="the relay's executable")
    print(measure_relay(parser.parse_args()))


if __name__ == "__main__":
    main()
