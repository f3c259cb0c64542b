"""Runs the load and the faults, lets the deployment drain, and records its final state."""

import random
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from functools import partial

from audit.deployment.faults import Faults
from audit.deployment.procedures import CATALOG_PROCEDURES, POSTGRES_PROCEDURES, STORE_PROCEDURES, Procedures
from audit.deployment.senders import Senders
from audit.deployment.site import (DELIVERY_TENANTS, GROUND_NODES, SATELLITES, STATIONS, TENANT_WEIGHTS,
                                   TWO_COPY_TENANT, Site, run_shell)
from audit.deployment.tenants import Tenants
from audit.history import format_key

FAULT_GROUPS = ["satellites", "stations", "ground_nodes", "links", "stores", "database", "services"]
PROCEDURES = STORE_PROCEDURES + CATALOG_PROCEDURES + POSTGRES_PROCEDURES


class Run:
    def __init__(self, site: Site, seed: int, fault_names: list[str]) -> None:
        self.site = site
        self.seed = seed
        self.fault_names = [name for name in fault_names
                            if site.databases or name not in ("database", *POSTGRES_PROCEDURES)]
        self.faults_end, self.load_end, self.observation_end = (threading.Event() for _ in range(3))
        # PostgreSQL stops when the thread that started it exits, and the threads of a pool do not.
        self.executor = ThreadPoolExecutor(max_workers=100)
        self.loops: list[tuple[threading.Event, Future[None]]] = []
        self.senders = Senders(site, large_file_percent=(1, 4)[seed // 2 % 2])
        self.tenants = Tenants(site, self.senders)
        self.faults = Faults(site, self.faults_end)
        self.procedures = Procedures(site, self.tenants, self.faults,
                                     [name for name in self.fault_names if name in PROCEDURES])

    def start_loop(self, operation: Callable[[random.Random], object], interval_s: float, end: threading.Event) -> None:
        generator = random.Random(f"{self.seed}/{len(self.loops)}")

        def run_loop() -> None:
            try:
                while not end.wait(interval_s * generator.uniform(0.2, 1.8)):
                    operation(generator)
            except Exception:
                self.site.recorder.add_event("audit_error", text=traceback.format_exc())

        self.loops.append((end, self.executor.submit(run_loop)))

    def start_observer(self, operation: Callable[[], object], interval_s: float) -> None:
        self.start_loop(lambda _: operation(), interval_s, self.observation_end)

    def stop_loops(self, end: threading.Event) -> None:
        end.set()
        wait([future for loop_end, future in self.loops if loop_end is end])

    def start_deployment(self) -> None:
        site = self.site
        for is_bucket in random.Random(self.seed).sample((False, False, True), 3):
            site.append_store(site.create_location(is_bucket))
        for service in site.services.values():
            service.start_process()
        assert self.procedures.repeat_store_command("copies", 2, "--tenant", TWO_COPY_TENANT)
        site.add_tenant_services()
        self.tenants.serve_webhook()
        for service in site.services.values():
            if not service.process:
                service.start_process()
            self.start_observer(service.restart_after_exit, 1)
        self.senders.send_by_http(random.Random(self.seed))

    def start_load(self) -> None:
        senders, tenants = self.senders, self.tenants
        for operation, interval_s, loop_count in [
            (senders.send_by_http, 0.25, 6), (senders.send_by_command, 0.5, 3), (senders.send_product, 1.5, 2),
            (senders.write_watched_file, 0.3, 1), (senders.cancel_transfer, 0.8, 2), (senders.query_status, 0.3, 2),
            (senders.issue_command, 1, 2), (senders.query_command, 0.5, 2), (tenants.query_file, 0.2, 4),
            (tenants.query_open_files, 1, 2), (tenants.fetch_recent_file, 1, 1),
        ]:
            for _ in range(loop_count):
                self.start_loop(operation, interval_s, self.load_end)
        for satellite in SATELLITES:
            self.start_observer(partial(senders.poll_events, satellite), 0.05)
        for tenant in TENANT_WEIGHTS:
            self.start_observer(partial(tenants.poll_tenant_api, tenant), 0.5)
        self.start_observer(tenants.poll_cursor, 1)
        self.start_observer(tenants.take_files, 0.1)
        self.start_observer(tenants.take_objects, 0.5)
        self.start_observer(tenants.read_bucket_inbox, 1)
        self.start_observer(self.procedures.resolve_publications, 2)

    def start_faults(self, interval_s: float) -> None:
        faults, services = self.faults, [name for name in self.site.services if name not in self.site.fleet.nodes]
        loops = {
            "satellites": (partial(faults.inject_process_fault, SATELLITES), 0.5),
            "stations": (partial(faults.inject_process_fault, STATIONS), 2),
            "ground_nodes": (partial(faults.inject_process_fault, GROUND_NODES), 0.5),
            "links": (faults.inject_partition, 1.5),
            "stores": (faults.inject_store_fault, 1),
            "database": (faults.inject_database_fault, 2.5),
            "services": (partial(faults.inject_process_fault, services), 0.5),
        }
        for name in self.fault_names:
            if name in loops:
                self.start_loop(loops[name][0], loops[name][1] * interval_s, self.faults_end)
        if self.procedures.names:
            self.start_loop(self.procedures.run_next_procedure, 0.4 * interval_s, self.faults_end)

    def are_spools_drained(self) -> bool:
        lists = list(map(self.senders.list_transfers, SATELLITES))
        for name, transfers in zip(SATELLITES, lists):  # The copies of conflicts can leave a watched file no space.
            for item in transfers or []:
                if item["state"] == "conflict" and item["size_bytes"] > 1 << 20:
                    key = format_key(item)
                    self.site.record_request("cancel", name, "POST", f"/v1/transfers/{key}/cancel", key=key,
                                             action="cancel_conflict")
        reports = (self.site.send_request(name, "GET", "/v1/node")[1] for name in SATELLITES)
        return (all(not watch["pending_count"] for report in reports for watch in report.get("watches", []))
                and all(transfers is not None and all(item["finished_time"] for item in transfers)
                        for transfers in lists))

    def are_commands_final(self) -> bool:
        pages = (self.site.send_request(name, "GET", "/v1/fleet/commands?limit=100000")[1] for name in GROUND_NODES)
        return all("commands" in page and all(item["finished_time"] for item in page["commands"]) for page in pages)

    def are_nodes_healthy(self) -> bool:
        return all(self.site.send_request(name, "GET", "/v1/node")[1].get("faults") == []
                   for name in self.site.fleet.nodes)

    def drain_deployment(self) -> None:
        site = self.site
        self.tenants.refuses_events = False
        if site.wait_for("commands", self.are_commands_final) and site.wait_for("spools", self.are_spools_drained):
            self.senders.offer_used_ids(random.Random(self.seed), 1000)
            site.wait_for("spools", self.are_spools_drained)
            self.procedures.finish_repair()
            time.sleep(5)  # So that the deliveries that follow the log do most of the work.
            for tenant in DELIVERY_TENANTS:
                site.wait_for("deliveries", partial(self.procedures.finish_deliveries, tenant), 90)
            site.wait_for("nodes without faults", self.are_nodes_healthy)
        self.stop_loops(self.observation_end)

    def record_final_state(self) -> None:
        site, tenants = self.site, self.tenants
        tenants.poll_cursor()
        for tenant in TENANT_WEIGHTS:
            site.wait_for("the tenants' API", partial(tenants.poll_tenant_api, tenant), 20)
        tenants.record_listing("final_releases")
        tenants.take_files()
        tenants.take_objects()
        tenants.read_bucket_inbox()
        tenants.fetch_files()
        site.record_command("verify", "releases", "verify", "--ca", "keys/ca.crt", "--skip-removed")
        site.record_command("usage", "usage")
        for name in GROUND_NODES:
            site.record_request("final_commands", name, "GET", "/v1/fleet/commands?limit=100000")
        for name in SATELLITES:
            site.recorder.add_event("final_transfers", node=name, objects=self.senders.list_transfers(name) or [])
        site.recorder.add_event("end", two_copy_tenant=TWO_COPY_TENANT)


def record_run(seed: int, duration_s: float, has_postgres: bool, fault_names: list[str], interval_s: float) -> None:
    """Writes record.jsonl, the logs and the stores' records to the working directory."""
    with ExitStack() as cleanup:
        run = Run(Site(has_postgres, cleanup), seed, fault_names)
        for end in run.faults_end, run.load_end, run.observation_end:
            cleanup.callback(end.set)
        run.start_deployment()
        run.start_load()
        time.sleep(3)
        run.start_faults(interval_s)
        run.faults_end.wait(duration_s)
        run.stop_loops(run.faults_end)
        run.stop_loops(run.load_end)
        run.drain_deployment()
        run.record_final_state()
        run.procedures.back_up_catalog()
        run_shell(f"cp {run.procedures.backup_path} catalog.final;"
                  " tar --exclude=objects --exclude=staging -cf stores.tar volume-*/store/.crossflow 2>/dev/null; true")
