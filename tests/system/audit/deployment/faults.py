"""Faults that end by themselves, and need no operator."""

import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from audit.deployment.site import FIRST_GROUP_ID, GROUND_NODES, STATIONS, Site, run_shell


class Faults:
    def __init__(self, site: Site, stop: threading.Event) -> None:
        self.site = site
        self.stop = stop

    @contextmanager
    def record_fault(self, fault: str, target: object) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            self.site.recorder.add_event("fault", start, fault=fault, target=target)

    def draw_duration(self, generator: random.Random) -> float:
        return generator.uniform(0, generator.choices((2, 6, 20), (4, 4, 1))[0])

    def wait_randomly(self, generator: random.Random) -> None:
        self.stop.wait(self.draw_duration(generator))

    def suspend_process(self, generator: random.Random, send_signal: Callable[[int], None], is_slowed: bool) -> None:
        """A slowed process runs for 10 ms in every 200 ms."""
        deadline = time.monotonic() + self.draw_duration(generator)
        while not self.stop.is_set() and (remaining_s := deadline - time.monotonic()) > 0:
            send_signal(signal.SIGSTOP)
            self.stop.wait(0.19 if is_slowed else remaining_s)
            send_signal(signal.SIGCONT)
            time.sleep(0.01)

    def inject_process_fault(self, names: list[str], generator: random.Random) -> None:
        service = self.site.services[generator.choice(names)]
        is_stateless = service.name in STATIONS + GROUND_NODES
        fault = generator.choice(["kill", "kill", "terminate", "pause", "slow"] + ["wipe"] * is_stateless)
        with service.lock, self.record_fault(fault, service.name):
            if fault in ("pause", "slow"):
                return self.suspend_process(generator, service.send_signal, fault == "slow")
            service.stop_process(signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
            if fault == "wipe":
                shutil.rmtree(service.name, ignore_errors=True)
            self.wait_randomly(generator)
            service.start_process()

    def inject_partition(self, generator: random.Random) -> None:
        isolated = set(generator.sample(list(self.site.fleet.nodes), generator.choice((1, 1, 2, 4))))
        fault = generator.choice(("partition", "partition", "one_way_partition"))
        pairs = [pair for link in self.site.links for pair in (link, link[::-1])
                 if len(isolated & set(pair)) == 1 and (fault == "partition" or pair[0] in isolated)]
        rules = [f"udp sport {self.site.get_port(first)} udp dport {self.site.get_port(second)}"
                 for first, second in pairs]
        with self.record_fault(fault, sorted(isolated)), self.site.drop_packets(*rules):
            self.wait_randomly(generator)

    def cut_server(self, generator: random.Random, name: str, address: str) -> None:
        """Drops the requests of one or two ground nodes, or the server's replies to all clients."""
        port = address.split(":")[1]
        indexes = generator.sample(range(len(GROUND_NODES)), generator.choice((0, 1, 1, 2)))
        rules = [f"meta skgid {FIRST_GROUP_ID + index} tcp dport {port}" for index in indexes] or [f"tcp sport {port}"]
        with self.record_fault("cut", name), self.site.drop_packets(*rules):
            self.wait_randomly(generator)

    def inject_server_fault(self, generator: random.Random, name: str, address: str, kill: Callable[[], None],
                            start: Callable[[], None], send_signal: Callable[[int], None]) -> None:
        fault = generator.choice(("kill", "pause", "slow", "cut"))
        if fault == "cut":
            return self.cut_server(generator, name, address)
        with self.record_fault(fault, name):
            if fault != "kill":
                return self.suspend_process(generator, send_signal, fault == "slow")
            kill()
            self.wait_randomly(generator)
            start()

    def inject_database_fault(self, generator: random.Random) -> None:
        with self.site.database_lock:
            index = generator.choice((0, 0, 1))
            server = self.site.databases[index]
            self.inject_server_fault(generator, ("primary", "standby")[index], server.address, server.kill_process,
                                     server.start_process, server.send_signal)

    def inject_store_fault(self, generator: random.Random) -> None:
        store, bucket = generator.choice(self.site.list_live_stores()), self.site.bucket
        if store.is_bucket:
            with self.site.bucket_lock:
                assert bucket.process
                return self.inject_server_fault(generator, "bucket", bucket.address, bucket.kill_process,
                                                self.site.start_bucket, bucket.process.send_signal)
        fault = generator.choice(("unmount", "read_only", "full"))
        volume, mount_point = f"volume-{store.index}", f"mount-{store.index}"
        with store.lock, self.record_fault(fault, f"store-{store.index}"):
            if not store.is_live:
                return
            if fault == "full":  # This fails if the volume has grown meanwhile.
                subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(volume).used + 65_536}", volume],
                               stderr=subprocess.DEVNULL)
            else:
                run_shell(f"umount --lazy {mount_point}" if fault == "unmount"
                          else f"mount --bind -o ro {volume} {mount_point}")
            self.wait_randomly(generator)
            run_shell({"full": f"mount -o remount,size=8g {volume}", "read_only": f"umount --lazy {mount_point}",
                       "unmount": f"mount --bind {volume} {mount_point}"}[fault])
