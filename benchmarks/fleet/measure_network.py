"""Measures the real network under a distributed emulation, for `crossflow merge --measured-scenario`.

  measure_network.py probe SCENARIO PLACEMENT HOSTS HOST_INDEX START_TIME > rates-HOST_INDEX.csv
  measure_network.py limit SCENARIO PLACEMENT OUTPUT_SCENARIO rates-*.csv

`probe` runs on all idle hosts from the Unix time START_TIME. Each pair of hosts that a link joins is measured
alone, in both directions. `limit` copies the scenario, and lowers each link's rate to that of its pair's faster
direction. Links that share a pair or a host each get its whole rate, and backhauls are not limited, so the result is
still an upper bound.
"""

import csv
import shutil
import socket
import sys
import threading
import time
from collections import Counter, defaultdict
from itertools import count
from pathlib import Path

DATAGRAM_BYTES = 59_000
PORT = 9900
SLOT_SECONDS = 0.6
SEND_SECONDS = 0.4
# A pair's rate is that of its best interval, so that a pause of a host does not lower the bound.
INTERVAL_SECONDS = 0.1
SO_RCVBUFFORCE = 33

HostPair = tuple[int, int]


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as table:
        return list(csv.DictReader(table))


def read_links(scenario: Path, placement: Path) -> list[tuple[dict[str, str], HostPair]]:
    hosts = {row["node"]: int(row["host"]) for row in read_rows(placement)}
    return [(link, (hosts[link["node_a"]], hosts[link["node_b"]])) for link in read_rows(scenario / "links.csv")]


def assign_slots(pairs: set[HostPair]) -> dict[HostPair, int]:
    """In each time slot, a host sends to or receives from at most one other host."""
    slots, used_slots = {}, defaultdict[int, set[int]](set)
    for pair in sorted(pairs):
        slots[pair] = next(slot for slot in count() if all(slot not in used_slots[host] for host in pair))
        for host in pair:
            used_slots[host].add(slots[pair])
    return slots


def send_probes(schedule: list[tuple[float, str]], host_index: int, rate_mbps: float) -> None:
    datagram = host_index.to_bytes(4, "big").ljust(DATAGRAM_BYTES)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for start_time, address in sorted(schedule):
            for index in count():
                time.sleep(max(0, start_time + index * DATAGRAM_BYTES * 8e-6 / rate_mbps - time.time()))
                if time.time() > start_time + SEND_SECONDS:
                    break
                sender.sendto(datagram, (address, PORT))


def receive_probes(end_time: float) -> dict[int, float]:
    """Returns the Mbit/s from each sending host."""
    byte_counts, buffer = Counter[tuple[int, int]](), bytearray(DATAGRAM_BYTES)
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        receiver.bind(("", PORT))
        receiver.settimeout(SLOT_SECONDS)
        while time.time() < end_time:
            try:
                byte_count = receiver.recv_into(buffer)
            except TimeoutError:
                continue
            byte_counts[int.from_bytes(buffer[:4], "big"), int(time.time() / INTERVAL_SECONDS)] += byte_count
    return {sender: size * 8e-6 / INTERVAL_SECONDS for (sender, _), size in reversed(byte_counts.most_common())}


def probe_network(scenario: Path, placement: Path, hosts: list[str], host_index: int, start_time: float) -> None:
    links = read_links(scenario, placement)
    slots = assign_slots({pair for _, (a, b) in links if a != b for pair in ((a, b), (b, a))})
    schedule = [
        (start_time + slot * SLOT_SECONDS, socket.gethostbyname(hosts[receiver]))
        for (sender, receiver), slot in slots.items()
        if sender == host_index
    ]
    rate_mbps = max(float(link["rate_mbps"]) for link, _ in links)
    threading.Thread(target=send_probes, args=(schedule, host_index, rate_mbps)).start()
    print("sender,receiver,rate_mbps")
    for sender, rate in receive_probes(start_time + (max(slots.values()) + 1) * SLOT_SECONDS).items():
        print(f"{sender},{host_index},{rate:.0f}")


def limit_links(scenario: Path, placement: Path, output_directory: Path, *rate_tables: Path) -> None:
    rows = [row for table in rate_tables for row in read_rows(table)]
    rates = {(int(row["sender"]), int(row["receiver"])): float(row["rate_mbps"]) for row in rows}
    links = read_links(scenario, placement)
    for link, (a, b) in links:
        if (a, b) in rates and (b, a) in rates:
            link["rate_mbps"] = str(min(float(link["rate_mbps"]), max(rates[a, b], rates[b, a])))
        elif a != b:
            print(f"hosts {a} and {b} lack a measurement, so their link keeps its rate", file=sys.stderr)
    shutil.copytree(scenario, output_directory)
    with (output_directory / "links.csv").open("w", newline="") as table:
        writer = csv.DictWriter(table, links[0][0].keys())
        writer.writeheader()
        writer.writerows(link for link, _ in links)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["probe", scenario_text, placement_text, hosts_text, index_text, time_text]:
            host_names = hosts_text.split(",")
            probe_network(Path(scenario_text), Path(placement_text), host_names, int(index_text), float(time_text))
        case ["limit", *paths] if len(paths) > 3:
            limit_links(*map(Path, paths))
        case _:
            sys.exit(__doc__)
