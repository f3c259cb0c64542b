"""Kills `store migrate` at each of its storage operations, and requires that a second run gives the same result."""

import itertools
import os
import shutil
import signal
import sqlite3
import subprocess
import threading
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from legacy_site import create_site, read_tree
from local_fleet import BINARY, TENANT, TIMEOUT_S, wait_until

# Every call by which the command changes a store or the catalog, or makes such a change durable. The creation of a
# file is covered by the write that follows it.
SYSTEM_CALLS = ["mkdir", "link", "rename", "renameat2", "unlink", "fsync", "fdatasync", "pwrite64"]
# They omit what a resumed migration may choose differently: the numbers of sessions and epochs, and the identities.
QUERIES = [
    "SELECT file_id, store_id, outcome, attempt_id, name, size, sha256, signature, release_time, sequence, "
    "copy_id = 'unproved' FROM files LEFT JOIN (SELECT file_number, sequence FROM releases) USING (file_number) "
    "JOIN (SELECT session_id, copy_id FROM sessions WHERE state = 'closed') USING (session_id) ORDER BY 1",
    *(
        f"SELECT * FROM {table} ORDER BY 1, 2"
        for table in "deliveries delivery_tenants delivery_products documents entitlements claims".split()
    ),
]


def write_work_in_progress(site):
    """Leaves files that are delivered, taken, undelivered, and in a directory committed but not published."""
    site.release_files("delivered-0", "delivered-1", "taken")
    if site.released_binary.parent.name != "1402ec3":
        site.run_command("fleet", "logs", "source", "--keys", "keys", "--socket", site.ground.socket_path)
        site.deliver_files()
        site.list_ids("--cursor", "cursor")
    site.release_files("undelivered-0", "undelivered-1")
    if not site.minio:
        for store in site.stores:
            shutil.rmtree(f"{store}/{TENANT}/taken", ignore_errors=True)
            for file_id in "intact", "damaged":
                os.makedirs(f"{store}/{TENANT}/{file_id}/obstacle")
        for file_id in "intact", "damaged":
            site.send_file(file_id)
        wait_until(lambda: len(list(site.directory.glob(f"store*/.crossflow/ledger/{TENANT}/*.json"))) == 7)
    site.stop_nodes()
    for path in list(site.directory.glob(f"store*/{TENANT}/*/obstacle")):
        shutil.rmtree(path.parent)
    for path in site.directory.glob("store*/.crossflow/**/damaged"):
        if path.is_file() and path.parent.name != TENANT:
            path.write_text("DAMAGED")


def read_result(site):
    with closing(sqlite3.connect(site.fleet.get_catalog_path())) as database:
        rows = [database.execute(query).fetchall() for query in QUERIES]
        assert database.execute("SELECT COUNT(*) FROM stores WHERE recorded_epoch = 0").fetchall() == [(0,)]
    return rows, [read_tree(path) for path in sorted(site.directory.glob(f"store*/{TENANT}"))]


def remove_catalog(site):
    for path in site.directory.glob("catalog-*"):
        path.unlink()


def check_fleet_after_migration(site):
    """Shows that the result, which each interrupted migration has been compared with, is right."""
    waiting_ids = ["undelivered-0", "undelivered-1", *([] if site.minio else ["damaged", "intact"])]
    site.upgrade_nodes()
    wait_until(lambda: all(site.get_state(file_id) == "acknowledged" for file_id in waiting_ids))
    assert site.list_ids() == sorted(["delivered-0", "delivered-1", "taken", *waiting_ids])
    if site.released_binary.parent.name == "1402ec3":
        waiting_ids += ["delivered-0", "delivered-1", *(["taken"] if site.minio else [])]
    else:
        assert site.list_ids("--cursor", "cursor") == sorted(waiting_ids)
    assert site.deliver_files() == sorted(waiting_ids)
    assert all(content.decode() == name for name, content in read_tree(site.inbox).items())


class DirectorySnapshot:
    """A copy would count as a restored store, so hard links keep the inodes. No record is changed in place."""

    def __init__(self, site):
        self.site = site
        for store in site.stores:
            subprocess.run(["cp", "-al", store, f"{store}.snapshot".replace("/store", "/saved")], check=True)

    def restore_stores(self):
        remove_catalog(self.site)
        for store in self.site.stores:
            shutil.rmtree(store)
            subprocess.run(["cp", "-al", f"{store}.snapshot".replace("/store", "/saved"), store], check=True)


def run_killed_migration(site, system_call, number):
    """Returns False if the command makes fewer than `number` such calls. Only its first thread writes."""
    injection = f"--inject={system_call}:signal=KILL:when={number}"
    command = ["strace", "-qq", "-o", os.devnull, f"--trace={system_call}", injection, BINARY]
    exit_code = subprocess.run([*command, *site.get_migration_arguments()], capture_output=True).returncode
    assert exit_code in (0, -signal.SIGKILL)
    return exit_code != 0


def kill_at_each_call(site, system_call, after_kill=lambda: None):
    snapshot = DirectorySnapshot(site)
    site.migrate_stores()
    expected = read_result(site)
    for number in itertools.count(1):
        snapshot.restore_stores()
        if not run_killed_migration(site, system_call, number):
            print(f"{number - 1} kills at {system_call}")
            return number - 1
        after_kill()
        site.migrate_stores()
        assert read_result(site) == expected, f"the result differs after a kill at {system_call} number {number}"


@pytest.mark.skipif(not shutil.which("strace"), reason="install strace")
@pytest.mark.parametrize("system_call", SYSTEM_CALLS)
@pytest.mark.parametrize("commit, store_count", [("1402ec3", 1), ("a541ae8", 2)])
def test_migration_of_directories_survives_a_kill_at_each_system_call(commit, store_count, system_call):
    with create_site(commit, store_count=store_count) as site:
        write_work_in_progress(site)
        assert kill_at_each_call(site, system_call) > 0
        check_fleet_after_migration(site)


@pytest.mark.skipif(not shutil.which("strace"), reason="install strace")
@pytest.mark.parametrize("system_call", ["mkdir", "link", "rename", "renameat2"])
def test_paused_migration_changes_nothing_after_another_has_finished(system_call):
    with create_site("a541ae8", store_count=2) as site:
        write_work_in_progress(site)
        snapshot = DirectorySnapshot(site)
        site.migrate_stores()
        expected = read_result(site)
        trace_path = site.directory / "trace"
        for number in itertools.count(1):
            snapshot.restore_stores()
            trace_path.write_text("")
            command = ["strace", "-qq", "-o", trace_path, f"--trace={system_call}"]
            command += [f"--inject={system_call}:signal=STOP:when={number}", BINARY, *site.get_migration_arguments()]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True) as paused:
                try:
                    wait_until(lambda: paused.poll() is not None or "stopped by SIGSTOP" in trace_path.read_text())
                    if paused.poll() == 0:
                        break
                    site.migrate_stores()
                finally:
                    with suppress(ProcessLookupError):
                        os.killpg(paused.pid, signal.SIGCONT)
            assert paused.returncode == 0
            assert read_result(site) == expected, f"the result differs after a pause at {system_call} number {number}"
        print(f"{number - 1} pauses at {system_call}")
        assert number > 1
        check_fleet_after_migration(site)


@pytest.mark.skipif(not shutil.which("strace"), reason="install strace")
@pytest.mark.parametrize("pattern", [f"publishing/{TENANT}/[wu]*", f"deliveries.migrated/{TENANT}/*.finished"])
def test_checker_notices_what_a_kill_loses(pattern):
    """As if the migration had removed a committed file or a delivery's record before its import."""
    with create_site("a541ae8") as site:
        write_work_in_progress(site)

        def remove_paths():
            for path in list(site.state_directory.glob(pattern)):
                shutil.rmtree(path) if path.is_dir() else path.unlink()

        with pytest.raises(AssertionError, match="the result differs"):
            kill_at_each_call(site, "link", remove_paths)


@pytest.mark.skipif(not shutil.which("strace"), reason="install strace")
def test_another_catalog_continues_an_interrupted_migration_only_after_an_adoption():
    with create_site("a541ae8", store_count=2) as site:
        write_work_in_progress(site)
        assert run_killed_migration(site, "link", 6)
        assert list(site.directory.glob("store*/.crossflow/journal/*/1"))
        site.ground.settings["store"]["catalog"] = "other.sqlite"
        assert "has begun with another catalog" in site.migrate_stores(exit_code=6).stderr
        site.migrate_stores("--adopt")
        check_fleet_after_migration(site)


@pytest.mark.skipif(not shutil.which("strace"), reason="install strace")
def test_adoption_takes_no_store_from_the_catalog_that_has_finished_the_migration():
    """The other catalog is that of a second machine, which has lost the race for the store."""
    with create_site("a541ae8") as site:
        write_work_in_progress(site)
        site.ground.settings["store"]["catalog"] = "other.sqlite"
        assert run_killed_migration(site, "link", 1)
        del site.ground.settings["store"]["catalog"]
        site.migrate_stores()
        site.ground.settings["store"]["catalog"] = "other.sqlite"
        assert "migrated into another catalog" in site.migrate_stores("--adopt", exit_code=2).stderr
        del site.ground.settings["store"]["catalog"]
        check_fleet_after_migration(site)


class KillingProxy(BaseHTTPRequestHandler):
    """Forwards to MinIO, and kills server.process once the write number server.kill_number has taken effect."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with self.server.lock, closing(HTTPConnection(self.server.minio_address)) as connection:
            self.close_connection = self.server.write_count == self.server.kill_number
            if self.close_connection:
                return
            headers = {key: value for key, value in self.headers.items() if key.lower() != "expect"}
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            content = response.read()
            self.server.write_count += self.command not in ("GET", "HEAD")
            if self.server.write_count == self.server.kill_number:
                self.close_connection = True
                return self.server.process.kill()
        self.send_response_only(response.status)
        for key, value in response.getheaders():
            if key.lower() != "transfer-encoding":
                self.send_header(key, value)
        if response.getheader("Content-Length") is None and response.status != 204:
            self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET


@contextmanager
def serve_killing_proxy(minio, kill_number):
    with ThreadingHTTPServer(("127.0.0.1", 0), KillingProxy) as server:
        server.socket.listen(128)
        server.minio_address, server.kill_number, server.write_count = minio.address, kill_number, 0
        server.lock = threading.Lock()
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.mark.parametrize("commit", ["1402ec3", "a541ae8"])
def test_migration_of_a_bucket_survives_a_kill_after_each_write(commit):
    """The snapshot is one of MinIO's own directory, which keeps each object's Last-Modified."""
    with create_site(commit, "s3") as site:
        write_work_in_progress(site)
        [data_path] = (site.directory / "minio").glob("*/store")
        snapshot_path = shutil.copytree(data_path, site.directory / "snapshot")
        site.migrate_stores()
        expected = read_result(site)
        for number in itertools.count(1):
            remove_catalog(site)
            shutil.rmtree(data_path)
            shutil.copytree(snapshot_path, data_path)
            with serve_killing_proxy(site.minio, number) as proxy:
                endpoint = {"AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{proxy.server_port}"}
                environment = os.environ | site.ground.environment | endpoint
                with proxy.lock:
                    proxy.process = subprocess.Popen([BINARY, *site.get_migration_arguments()], env=environment)
                if proxy.process.wait(TIMEOUT_S) == 0:
                    break
                assert proxy.process.returncode == -signal.SIGKILL
            site.migrate_stores()
            assert read_result(site) == expected, f"the result differs after a kill at write number {number}"
        print(f"{number - 1} kills")
        assert number > 5
        check_fleet_after_migration(site)
