"""A restart that is really a rollback skips no store, and other mishaps of the catalog's machine lose no file."""

import shutil
import signal
import subprocess
from contextlib import ExitStack, suppress

import pytest
from local_fleet import BINARY, TENANT, run_crossflow, wait_until
from postgres_server import PostgresServer
from test_catalog_recovery import Site, create_default_site
from test_store_changes import add_directory, get_states, list_file_ids
from test_store_identity import copy_store, run_store_command
from unix_users import needs_mounts


def take_snapshot(*directories):
    return {path: path.read_bytes() for directory in directories for path in directory.rglob("*") if path.is_file()}


def roll_back(snapshot, *directories):
    """As the rollback of a volume, which keeps the inodes."""
    for path in take_snapshot(*directories).keys() - snapshot.keys():
        path.unlink()
    for path, content in snapshot.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


@pytest.mark.parametrize("fault", ["machine snapshot", "asynchronous standby"])
def test_rollback_repeats_no_release_of_a_store_that_is_down(fleet, fault):
    with ExitStack() as cleanup:
        if fault == "machine snapshot":
            site = create_default_site(fleet)
        else:
            primary = cleanup.enter_context(PostgresServer())
            standby = cleanup.enter_context(PostgresServer(primary))
            site = Site(fleet, f"postgresql://crossflow@{primary.address},{standby.address}/postgres")
        disks = list(fleet.directory.glob("disk-*"))
        with site.run_load():
            if disks:
                for ground in site.grounds:
                    ground.process.send_signal(signal.SIGSTOP)
                snapshot = take_snapshot(*disks)
                for ground in site.grounds:
                    ground.process.send_signal(signal.SIGCONT)
            else:
                standby.kill_process()
            site.wait_for_receipts(100)
            site.stop_grounds()
            with site.tenant_lock:
                site.take_releases()
                site.stores[1].rename(fleet.directory / "unmounted")
            if disks:
                roll_back(snapshot, *disks)
            else:
                primary.kill_process()
                standby.start_process()
                standby.promote_standby()
            for number in list(site.release_counts):
                site.submit_file(number)
            fleet.start_nodes()
            for ground in site.grounds:
                site.wait_for_fault(ground, str(site.stores[1]))
            run_store_command(site.grounds[0], "skip", exit_code=6)
            submitted_count = site.file_count
            wait_until(lambda: site.file_count > submitted_count + 100)
            (fleet.directory / "unmounted").rename(site.stores[1])


@needs_mounts
def test_full_catalog_volume_only_delays_files(fleet):
    site = create_default_site(fleet)
    volume = fleet.directory / "volume"
    volume.mkdir()
    for ground in site.grounds:
        ground.settings["store"]["catalog"] = volume / "catalog.db"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "none", volume], check=True)
    try:
        with site.run_load():
            with suppress(OSError):
                (volume / "filler").write_bytes(bytes(96 << 20))
            wait_until(lambda: any("full" in str(ground.read_log_events("store_errors")) for ground in site.grounds))
            site.stop_grounds()
            fleet.start_nodes()
            submitted_count = site.file_count
            wait_until(lambda: site.file_count > submitted_count + 100)
            (volume / "filler").unlink()
    finally:
        subprocess.run(["umount", "--lazy", volume], check=True)


def test_moved_state_directories_keep_their_catalog(fleet):
    site = create_default_site(fleet)
    with site.run_load():
        site.stop_grounds()
        for index, ground in enumerate(site.grounds):
            disk = (fleet.directory / f"disk-{index}").rename(fleet.directory / f"moved-{index}")
            ground.settings["state_directory"] = disk / "state"
            ground.socket_path = disk / "state/api.sock"
        fleet.start_nodes()
        site.wait_for_receipts()
        run_crossflow("releases", "list", "--store", site.stores[1])


def test_interrupted_retirement_under_retention_delivers_each_file_once(fleet):
    site = Site(fleet, None)
    inbox = fleet.directory / "inbox"
    inbox.mkdir()
    fleet.start_nodes()
    add_directory(fleet, site.grounds[0], "added")
    command = [BINARY, "releases", "deliver", "--follow",
               "--store", site.stores[0], "--tenant", TENANT, "--to", inbox, "--remove-after", "0s"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as delivery:
        try:
            for step in range(400):
                site.submit_file(site.file_count)
                site.file_count += 1
                if step % 40 == 39:
                    ground = site.grounds[step // 40 % 2]
                    retirement = [BINARY, "store", "retire", str(step // 200), "--socket", ground.socket_path]
                    with subprocess.Popen(retirement, stderr=subprocess.DEVNULL) as process:
                        with suppress(subprocess.TimeoutExpired):
                            process.wait(0.02 + step / 4000)
                        ground.stop(signal.SIGKILL)
                    ground.start()
            for index in range(2):
                wait_until(lambda: '"retired"' in site.grounds[0].send_request(
                    "POST", f"/v1/stores/retire?index={index}").text, interval_s=0.5)
                shutil.rmtree(site.stores[index])
            site.submit_file(site.file_count)
            wait_until(lambda: len(list(inbox.rglob("image"))) == site.file_count + 1)
            assert delivery.poll() is None
        finally:
            delivery.kill()
    assert get_states(site.grounds[0]) == ["retired", "retired", "active"]
    assert len({path.read_bytes() for path in inbox.rglob("image")}) == site.file_count + 1
    assert run_crossflow("store", "lost", "--socket", site.grounds[0].socket_path).stdout == ""


def test_late_closure_of_a_session_keeps_a_resolution_as_lost(fleet):
    with PostgresServer() as server:  # It starts no epoch when the nodes restart.
        site = Site(fleet, server.uri)
        writer, resolver = site.grounds
        for name in "source", "station", "ground-0":
            fleet.nodes[name].start()
        site.submit_file(0)
        wait_until(site.get_receipt_count)
        writer.stop(signal.SIGKILL)
        for store in site.stores:
            copy_store(store.rename(store.with_suffix(".original")), store)
            shutil.rmtree(store / TENANT / "file-0", ignore_errors=True)
        resolver.start()
        site.submit_file(0)
        site.wait_for_fault(resolver, "cannot tell")
        site.source.stop()
        run_store_command(resolver, "resolve", "--as", "lost", f"{TENANT}/file-0")
        writer.start()
        wait_until(lambda: server.run_sql("SELECT state FROM sessions ORDER BY session_id LIMIT 1") == "closed")
        assert list_file_ids(fleet, site.stores[0]) == []
