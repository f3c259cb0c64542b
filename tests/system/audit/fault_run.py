"""Runs nine nodes under load and either faults or mistakes, lets them drain, and records the history."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from audit.client import Client, File
from audit.faults import DISK_FAULTS, PROCESS_FAULTS, FaultInjector
from audit.history import Event, History, format_key
from audit.mistakes import SpoolOperator, StoreOperator
from audit.tenant import Tenant
from audit.threads import Loop, make_loop, run_loops
from audit.workload import SEGMENT_BYTES, TENANTS, Workload
from local_fleet import LocalFleet, link_nodes, run_crossflow

USER_COUNT = 6
DRAIN_TIMEOUT_S = 90
# A lost disk excuses the loss of files, so two sources keep all or part of theirs.
SOURCE_FAULTS = {
    "source-0": PROCESS_FAULTS + ["kill"],
    "source-1": PROCESS_FAULTS + ["old_disk"],
    "source-2": PROCESS_FAULTS + DISK_FAULTS,
}
# Parts of the faults that only a mistake may cause. A wiped satellite rightly reports its lost state.
ALARMS = ["store adopt", "store resolve", "names spool", "lacks files", "no intact record", "several running nodes"]
NEIGHBORS: dict[str, list[str]] = {
    "source-0": ["source-1", "relay-0"],
    "source-1": ["source-2", "relay-1"],
    "source-2": ["relay-0", "relay-1"],
    "relay-0": ["relay-1", "station-0"],
    "relay-1": ["station-1"],
    "station-0": ["ground-0", "ground-1"],
    "station-1": ["ground-0", "ground-1"],
    "ground-0": [],
    "ground-1": [],
}


def configure_fleet(fleet: LocalFleet) -> None:
    """Small limits make small files use segments, striping, scratch space, credits and refusals."""
    for name in NEIGHBORS:
        role = "satellite" if name.startswith(("source", "relay")) else name.split("-")[0]
        fleet.add_node(name, role, tenants=[{"name": tenant} for tenant in TENANTS], poll_interval_ms=4,
                       min_segment_bytes=SEGMENT_BYTES, striped_file_bytes=300_000, express_file_bytes=50_000,
                       assembly_bytes=1 << 20, relay_buffer_bytes=1 << 20, domain=f"domain-{int(name[-1]) % 2}")
    for name, neighbors in NEIGHBORS.items():
        for neighbor in neighbors:
            link_nodes(fleet.nodes[name], fleet.nodes[neighbor], 20, loss=0.05, corrupt=0.002, delay_ms=5)
    for name, spool_bytes in zip(SOURCE_FAULTS, (3_000_000, 10_000_000, 10_000_000)):
        directory = fleet.directory / f"outgoing-{name}"
        directory.mkdir()
        watch = {"directory": directory, "tenant": TENANTS[0], "move": name != "source-2", "settle_s": 0.1}
        fleet.nodes[name].settings.update(spool_bytes=spool_bytes, watch=[watch])


def drain_source(client: Client, deadline: float) -> None:
    for transfer in client.list_transfers("paused"):
        client.change_transfer("resume", format_key(transfer), transfer["name"])
    probe = File(TENANTS[0], f"probe-{client.name}", f"probe-{client.name}", b"admission has resumed")
    is_admitting = False
    while time.monotonic() < deadline:
        time.sleep(0.3)
        is_admitting = is_admitting or client.submit_by_http(probe) == "accepted"
        if not is_admitting or client.node.get_report()["intake"]["watch_pending_files"] > 0:
            client.cancel_conflicts()
        elif client.node.get_report()["sender"]["open_transfers"] == 0:
            return
    client.record_anomaly(f"not drained {DRAIN_TIMEOUT_S} s after the last fault: {client.node.get_report()}")


def record_final_state(fleet: LocalFleet, clients: list[Client], history: History) -> None:
    for client in clients:
        start = time.monotonic()
        client.record_statuses(client.list_transfers(), start, "final")
        history.append(Event("spool", node=client.name, size=client.node.get_report()["spool"]["used_bytes"]))
    for name, node in fleet.nodes.items():
        if exit_code := node.stop():
            history.append(Event("anomaly", f"exit code {exit_code} at the end of the run", name))
    listing = run_crossflow("releases", "list", "--json", *clients[0].tenant.format_store_options()).stdout
    for manifest in map(json.loads, listing.splitlines()):
        history.append(Event("manifest", key=format_key(manifest), name=manifest["name"], sha256=manifest["sha256"]))


def record_run(fleet: LocalFleet, seed: int, store_count: int,
               disturb: Callable[[list[Client]], list[Loop]]) -> History:
    """`fleet` must have no nodes. The load lasts until `disturb` returns the loops to run during the drain."""
    configure_fleet(fleet)
    history: History = []
    tenant = Tenant([fleet.directory / f"store-{index}" for index in range(store_count)], history)
    for directory in tenant.store_directories:
        directory.mkdir()
    for name in NEIGHBORS["station-0"]:
        fleet.nodes[name].settings["store"]["locations"] = tenant.store_directories
    fleet.start_nodes()
    clients = [Client(name, fleet.nodes[name], tenant, history) for name in SOURCE_FAULTS]
    observers = [make_loop(tenant.take_releases, 0.01)] + [make_loop(client.poll_events, 0.01) for client in clients]
    users = [make_loop(Workload(f"user-{index}", seed, clients).run_operation, 0.1) for index in range(USER_COUNT)]
    with run_loops(observers):
        with run_loops(users):
            recovery_loops = disturb(clients)
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        with run_loops(recovery_loops):
            for client in clients:
                drain_source(client, deadline)
        record_final_state(fleet, clients, history)
    tenant.take_releases()
    return history


def make_fault_loops(fleet: LocalFleet, kinds: dict[str, list[str]], seed: int, interval_s: float,
                     tenant: Tenant) -> list[Loop]:
    return [partial(FaultInjector(fleet.nodes[name], kinds[name], seed, tenant, tenant.history).inject_faults,
                    interval_s) for name in kinds]


def record_fault_run(fleet: LocalFleet, seed: int, duration_s: float, fault_interval_s: float) -> History:
    """`fault_interval_s` is the mean time between the faults of one node."""
    def inject_faults(clients: list[Client]) -> list[Loop]:
        other_faults = {name: PROCESS_FAULTS + DISK_FAULTS for name in NEIGHBORS if name not in SOURCE_FAULTS}
        with run_loops(make_fault_loops(fleet, other_faults, seed, fault_interval_s, clients[0].tenant)):
            # A source's restart would end a stalled transfer and hide it, so the last third has only other faults.
            with run_loops(make_fault_loops(fleet, SOURCE_FAULTS, seed, fault_interval_s, clients[0].tenant)):
                time.sleep(duration_s * 2 / 3)
            time.sleep(duration_s / 3)
        return []

    history = record_run(fleet, seed, 1, inject_faults)
    for name, node in fleet.nodes.items():
        lines = node.log_path.read_text().splitlines()
        history += [Event("anomaly", line, name) for line in lines if any(alarm in line for alarm in ALARMS)]
    return history


def record_mistake_run(fleet: LocalFleet, seed: int, fault_interval_s: float) -> History:
    """Uses two stores. The nodes that no operator controls have process faults meanwhile."""
    def make_mistakes(clients: list[Client]) -> list[Loop]:
        nodes, history = fleet.nodes, clients[0].history
        ground_nodes = [nodes[name] for name in NEIGHBORS["station-0"]]
        store_operator = StoreOperator(ground_nodes, clients[1], seed, history)
        faults = dict.fromkeys(["relay-0", "station-0", "station-1"], PROCESS_FAULTS)
        with (
            run_loops(make_fault_loops(fleet, faults, seed, fault_interval_s, clients[0].tenant)),
            store_operator.clone_key(nodes["relay-1"], nodes["source-0"], ground_nodes),
            ThreadPoolExecutor() as executor,
        ):
            for future in [
                executor.submit(store_operator.make_mistakes),
                executor.submit(SpoolOperator(nodes["source-1"], seed, history).make_reversible_mistakes),
                executor.submit(SpoolOperator(nodes["source-2"], seed, history).make_destructive_mistakes),
            ]:
                future.result()
        for transfer in clients[2].list_transfers("failed"):
            clients[2].change_transfer("cancel", format_key(transfer), transfer["name"])
        return [make_loop(store_operator.resolve_publications, 0.5)]

    fleet.catalog = "sqlite"  # The operator reads it.
    return record_run(fleet, seed, 2, make_mistakes)
