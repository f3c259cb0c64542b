"""The stores of each released version move into a catalog."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
import test_store_access
from clock_offset import make_clock_environment
from legacy_site import COMMITS, create_site, read_tree
from local_fleet import BINARY, TENANT, link_nodes, wait_until
from minio_server import BUCKET
from test_store_access import USER_ID
from unix_users import needs_mounts, needs_other_users

BACKENDS = ["directory", "s3"]
CONFLICT_EXIT_CODE = 6


def list_manifests(site):
    """The field `log` named an entry of the old log. No signature covers it. Equal times have no defined order."""
    records = site.read_json("releases", "list")
    times = [record["release_time"] for record in records]
    assert times == sorted(times)
    return {record["file_id"]: record | {"log": None} for record in records}


@pytest.mark.parametrize(
    "commit, backend, catalog",
    [(commit, backend, "sqlite") for commit in COMMITS for backend in BACKENDS]
    + [("1357db8", "directory", "postgres"), ("a541ae8", "s3", "postgres")],
)
def test_releases_and_cancellations_of_several_stores_survive_the_migration_and_a_rebuild(commit, backend, catalog):
    with create_site(commit, backend, store_count=3, catalog=catalog) as site:
        file_ids = [f"scene-{index}" for index in range(12)]
        site.release_files(*file_ids)
        site.stop_nodes()
        site.source.start()
        site.send_file("cancelled")
        site.run_command("cancel", "--socket", site.source.socket_path, f"{TENANT}/cancelled")
        site.fleet.start_nodes()
        wait_until(lambda: site.get_state("cancelled") == "cancelled")
        manifests = list_manifests(site)
        site.stop_nodes()
        for path in site.directory.glob(f"store*/{TENANT}/scene-0"):
            shutil.rmtree(path)  # The tenant takes it.

        for step in range(2 if catalog == "sqlite" else 1):
            site.stop_nodes()
            shutil.rmtree(site.directory / "source/spool")  # Only the ground can then know these file IDs.
            for path in [*site.directory.glob(".source.toml.binding*"), *site.directory.glob("source/spool.id")]:
                path.unlink()
            if step == 0:
                site.upgrade_nodes()
            else:
                for path in site.directory.glob("catalog-*"):
                    path.unlink()
                site.start_upgraded_nodes()
                site.adopt_stores()
            assert list_manifests(site) == manifests
            site.run_command("releases", "verify", "--skip-removed", "--ca", "keys/ca.crt", *site.get_store_options())
            site.release_files("scene-1", *([] if commit == "1402ec3" else ["scene-0"]))  # Format 1 has no proofs.
            site.send_file("scene-2", "--wait", content="other", exit_code=CONFLICT_EXIT_CODE)
            site.send_file("cancelled")
            wait_until(lambda: site.get_state("cancelled") in ("cancelled", "conflict"))
            assert list_manifests(site) == manifests
            assert not list(site.directory.glob(f"store*/{TENANT}/scene-0"))
        site.release_files("new")
        assert site.list_ids() == sorted([*file_ids, "new"])


def test_cancelled_product_gets_no_further_file():
    with create_site("a541ae8") as site:
        product_options = "--metadata", "crossflow.product=orbit", "--metadata", "crossflow.product_file_count=2"
        site.send_file("first", "--wait", *product_options)
        for node in site.fleet.nodes["station"], site.source:
            node.stop()
        site.source.start()
        site.send_file("second", *product_options)
        keys = "--keys", "keys", "--socket", site.ground.socket_path
        site.run_command("fleet", "cancel", "--product", f"{TENANT}/orbit", "--node", "source", "--no-wait", *keys)
        wait_until(lambda: list(site.state_directory.glob("ledger/.products/*")))
        site.stop_nodes()
        shutil.rmtree(site.state_directory / "commands")  # The ledger alone must prevent the release.
        site.upgrade_nodes()
        wait_until(lambda: site.get_state("second") in ("cancelled", "conflict"))
        assert site.list_ids() == ["first"]


def test_packed_records_are_migrated():
    with create_site("a541ae8") as site:
        site.release_files(*(f"scene-{index}" for index in range(5)))
        assert len(site.list_ids("--cursor", "cursor")) == 5
        site.release_files("unlisted")
        manifests = list_manifests(site)
        site.stop_nodes()
        site.run_command("releases", "compact", "--older-than", "0s", *site.get_store_options())
        assert (site.state_directory / f"ledger/{TENANT}/scene-0.json").read_bytes().startswith(b"\x1f\x8b")
        site.upgrade_nodes()
        assert list_manifests(site) == manifests
        assert site.list_ids("--cursor", "cursor") == ["unlisted"]


@pytest.mark.parametrize("commit, backend", [(commit, "directory") for commit in COMMITS[1:]] + [("a541ae8", "s3")])
def test_cursors_deliveries_and_usage_continue_exactly(commit, backend):
    """A cursor of 1357db8 names only the last three chains of a ground node."""
    with create_site(commit, backend, store_count=2) as site:
        listed_ids, later_ids = ([f"{prefix}-{index}" for index in range(6)] for prefix in ("listed", "later"))
        for file_id in listed_ids:
            site.ground.stop()
            site.ground.start()
            site.release_files(file_id)
        assert site.list_ids("--cursor", "cursor") == site.deliver_files() == listed_ids
        site.release_files(*later_ids)
        site.ground.stop()
        [usage] = site.read_json("usage")
        for path in site.inbox.iterdir():
            path.unlink()
        shutil.copy(site.directory / "cursor", site.directory / "damaged-cursor")

        site.upgrade_nodes()
        [migrated_usage] = site.read_json("usage")
        assert [migrated_usage[key] for key in ("file_count", "size_bytes")] == [12, usage["size_bytes"]]
        site.release_files("new")
        assert site.list_ids("--cursor", "cursor") == site.deliver_files() == [*later_ids, "new"]
        assert site.list_ids("--cursor", "cursor") == site.deliver_files() == []
        assert sorted(os.listdir(site.inbox)) == [*later_ids, "new"]
        path = site.directory / "damaged-cursor"
        path.write_text(path.read_text().replace("checksum ", "checksum 1").replace('"checksum":"', '"checksum":"1'))
        result = site.run_command("releases", "list", "--cursor", path, *site.get_store_options(), exit_code=2)
        assert "cursor is damaged" in result.stderr


def test_cursor_that_names_a_summary_of_closed_chains_continues():
    with create_site("a541ae8") as site:
        for index in range(135):
            site.ground.stop()
            site.ground.start()
            site.release_files(str(index))
        wait_until((site.state_directory / f"log-chains/{TENANT}/summary-2").exists)
        assert len(site.list_ids("--cursor", "cursor")) == len(site.deliver_files()) == 135
        assert '"summary"' in (site.directory / "cursor").read_text()
        site.release_files("later")
        site.upgrade_nodes()
        assert site.list_ids("--cursor", "cursor") == site.deliver_files() == ["later"]


def test_cursor_keeps_each_tenant_until_it_is_selected():
    with create_site("a541ae8") as site:

        def release_files(prefix):
            for tenant in TENANT, "other":
                site.send_file(f"{prefix}-{tenant}", "--wait", tenant=tenant)

        options = "--keys", "keys", "--socket", site.ground.socket_path
        site.run_command("policy", "set", "other", "--weight", "1", *options)
        wait_until(lambda: site.send_file("listed-other", tenant="other", exit_code=None).returncode == 0)
        release_files("listed")
        assert len(site.list_ids("--cursor", "cursor")) == 2
        for prefix in "migrated", "restarted":  # Each start begins an epoch.
            release_files(prefix)
            site.upgrade_nodes()
            for tenant in TENANT, "other":
                assert site.list_ids("--cursor", "cursor", "--tenant", tenant) == [f"{prefix}-{tenant}"]
        assert site.list_ids("--cursor", "cursor") == []


def test_cursor_without_a_position_keeps_its_start_time():
    with create_site("a541ae8") as site:
        site.release_files("early")
        assert site.list_ids("--cursor", "cursor", "--since", "2199-01-01") == []
        site.upgrade_nodes()
        assert site.list_ids("--cursor", "cursor") == []
        (site.directory / "cursor").write_text("since 2001-01-01T00:00:00.000000Z")
        assert site.list_ids("--cursor", "cursor") == ["early"]


def test_revocation_of_a_node_whose_clock_was_ahead_keeps_its_migrated_receipts_valid():
    with create_site("a541ae8") as site:
        site.ground.stop()
        site.ground.environment = make_clock_environment("+10d")
        site.ground.start()
        site.release_files("scene")
        site.stop_nodes()
        site.ground.environment = {}
        site.ground = site.fleet.add_node("successor", "ground", store=site.ground.settings["store"])
        site.ground.start()
        site.wait_for_catalog()
        site.run_command("keys", "revoke", "ground", "--keys", "keys", "--socket", site.ground.socket_path)
        site.run_command("releases", "verify", "--ca", "keys/ca.crt", *site.get_store_options())


def test_lost_file_whose_workspace_was_never_claimed_is_sent_again():
    with create_site("a541ae8") as site:
        (site.fleet.store_directory / TENANT / "scene/obstacle").mkdir(parents=True)
        site.send_file("scene")
        wait_until(lambda: list(site.state_directory.glob(f"publishing/{TENANT}/*/claim")))
        site.stop_nodes()
        shutil.rmtree(site.fleet.store_directory / TENANT / "scene")
        # This is the state after a kill before the claim, and a deletion of staging/.
        [workspace] = site.state_directory.glob(f"publishing/{TENANT}/*")
        shutil.rmtree(workspace / "claim")
        intent_directory = site.state_directory / "ledger/.intents"
        for path in intent_directory.iterdir():
            path.unlink()
        (intent_directory / workspace.name.removeprefix("scene.")).touch()
        assert " 1 committed files to send again" in site.migrate_stores().stdout
        site.upgrade_nodes()
        wait_until(lambda: site.get_state("scene") == "acknowledged")
        assert site.deliver_files() == ["scene"]


def test_status_shows_the_progress():
    with create_site("a541ae8") as site:
        site.release_files("scene")
        site.stop_nodes()
        path = site.state_directory / f"ledger/{TENANT}/scene.json"
        with path.open("r+") as record:  # The lease delays the migration's read until the file is closed.
            fcntl.fcntl(record, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(record, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            site.start_upgraded_nodes()
            site.wait_for_fault("being migrated to the catalog: checking tenant 1 of 1")
        site.wait_for_catalog()


@needs_other_users
def test_tenant_keeps_its_access_and_its_cursor(monkeypatch):
    with create_site("a541ae8") as site:
        site.directory.chmod(0o755)
        site.inbox.chmod(0o777)
        executables = shutil.copy(site.released_binary, site.directory / "old"), shutil.copy(BINARY, site.directory)

        def list_ids(executable):
            command = executable, "releases", "list", "--json", "--tenant", TENANT, "--cursor", "inbox/cursor"
            options = {"user": USER_ID, "group": USER_ID, "extra_groups": [group_id], "cwd": site.directory}
            output = subprocess.run([*command, *site.get_store_options()], stdout=subprocess.PIPE, **options).stdout
            return [json.loads(line)["file_id"] for line in output.splitlines()]

        site.release_files("listed")
        monkeypatch.setattr(test_store_access, "BINARY", site.released_binary)
        _, group_id = test_store_access.grant_access(site.fleet, site.fleet.store_directory)
        assert list_ids(executables[0]) == ["listed"]
        site.release_files("later")
        site.upgrade_nodes()
        site.release_files("new")
        listed_ids = []
        wait_until(lambda: listed_ids.extend(list_ids(executables[1])) or "new" in listed_ids, interval_s=0.2)
        assert listed_ids == ["later", "new"]
        command = "cat", site.fleet.store_directory / TENANT / "new/new"
        assert subprocess.check_output(command, user=USER_ID, group=USER_ID, extra_groups=[group_id]) == b"new"


def test_old_records_can_be_removed_as_the_manual_says():
    with create_site("a541ae8") as site:
        site.release_files("listed")
        site.list_ids("--cursor", "cursor")
        site.deliver_files()
        site.release_files("later")
        site.upgrade_nodes()
        patterns = "*.migrated commands delivery-* entitlement* log-chains marks usage log/*/*-*"
        subprocess.run(f"rm -rf {patterns}", shell=True, cwd=site.state_directory, check=True)
        site.upgrade_nodes()
        site.release_files("listed", "new")
        assert site.list_ids("--cursor", "cursor") == site.deliver_files() == ["later", "new"]


def test_entitlements_and_mount_records_are_kept():
    with create_site("a541ae8") as site:
        site.release_files("scene")
        site.stop_nodes()
        for area, name, text in [
            ("entitlements", "2024-05-01", f"1714521600 1714521700 5000 {TENANT}\n"),
            ("entitlement-groups", "2024-05-01.7.00", f"satellites 1\n1714521600 1714521700 7000 {TENANT}\n"),
            ("delivery-mounts", TENANT, f"{site.inbox}\n"),
        ]:
            (site.state_directory / area).mkdir(exist_ok=True)
            (site.state_directory / area / name).write_text(text)
        period = "--since", "2024-05-01", "--until", "2024-05-02"
        assert [usage["entitled_bytes"] for usage in site.read_json("usage", *period)] == [7000]
        site.upgrade_nodes()
        assert [usage["entitled_bytes"] for usage in site.read_json("usage", *period)] == [7000]
        assert site.deliver_files(exit_code=1) == []
        assert site.deliver_files("--forget-mounts") == ["scene"]


def test_dry_run_counts_the_files_and_changes_nothing():
    with create_site("a541ae8") as site:
        site.release_files("first", "second")
        site.stop_nodes()
        contents = read_tree(site.fleet.store_directory)
        assert " 2 releases\n" in site.migrate_stores("--dry-run").stdout
        assert read_tree(site.fleet.store_directory) == contents
        assert not list(site.directory.glob("catalog-*"))
        assert " 2 releases\n" in site.migrate_stores().stdout
        assert site.migrate_stores().stdout == "No store needs a migration.\n"


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_nodes_and_commands_that_start_together_share_the_migration(catalog):
    with create_site("a541ae8", store_count=2, catalog=catalog) as site:
        file_ids = sorted(str(index) for index in range(300))
        for file_id in file_ids:
            (site.directory / "inputs" / file_id).write_text(file_id)
        site.source.send_files("--wait", *(site.directory / "inputs").iterdir())
        assert len(site.deliver_files()) == len(file_ids)
        manifests = list_manifests(site)
        site.stop_nodes()
        for index in range(3):
            node = site.fleet.add_node(f"ground-{index}", "ground", store=site.ground.settings["store"])
            link_nodes(site.fleet.nodes["station"], node, 200)
        site.upgrade_nodes()
        for index in range(3):
            site.ground = site.fleet.nodes[f"ground-{index}"]
            site.wait_for_catalog()
        assert list_manifests(site) == manifests
        site.release_files("new")
        assert site.deliver_files() == ["new"]
        assert len(list(site.directory.glob("catalog-*.sqlite"))) == (catalog == "sqlite")


def mount_through_fuse(site, cleanup):
    """Like NFS, FUSE can give several machines one directory. The mount ends with its server's namespace."""
    site.stop_nodes()
    backing_directory = site.fleet.store_directory.rename(site.directory / "backing")
    site.fleet.store_directory.mkdir()
    command = "unshare", "--mount", "bindfs", "-f", backing_directory, site.fleet.store_directory
    server = cleanup.enter_context(subprocess.Popen(command))
    cleanup.callback(server.kill)
    wait_until(Path(f"/proc/{server.pid}/root{site.state_directory}").exists)
    return ["nsenter", f"--mount=/proc/{server.pid}/ns/mnt"]


@pytest.mark.parametrize("backend", ["s3", pytest.param("directory", marks=needs_mounts)])
def test_shareable_store_of_several_ground_nodes_needs_a_shared_catalog_or_the_command(backend):
    with create_site("a541ae8", backend) as site, ExitStack() as cleanup:
        site.release_files("first")
        site.stop_nodes()
        other = site.fleet.add_node("ground-2", "ground", store=site.ground.settings["store"])
        other.binary, other.environment = site.released_binary, site.ground.environment
        link_nodes(site.fleet.nodes["station"], other, 200)
        for node in site.source, site.fleet.nodes["station"], other:
            node.start()
        site.release_files("second")
        other.binary = None
        if not site.minio:
            site.command_prefix = site.ground.command_prefix = other.command_prefix = mount_through_fuse(site, cleanup)
        site.start_upgraded_nodes()
        site.wait_for_fault("several ground nodes have used")
        site.migrate_stores()
        site.wait_for_catalog()
        assert site.list_ids() == ["first", "second"]


def damage_store(site, fault, backup):
    store = site.fleet.store_directory
    if fault in ("restored", "unmounted", "foreign"):
        store.rename(site.directory / "hidden")
    if fault == "restored":
        backup.rename(store)
    elif fault == "unmounted":
        store.mkdir()
    elif fault == "foreign":
        with create_site("a541ae8") as foreign:
            foreign.release_files("first")
            foreign.stop_nodes()
            shutil.copytree(foreign.fleet.store_directory, store)
    else:
        [path] = sorted(site.state_directory.glob(fault.removeprefix("damaged ").removeprefix("missing ")))[-1:]
        path.write_text("{") if fault.startswith("damaged") else path.unlink()


@pytest.mark.parametrize(
    "fault, cause, kept_ids",
    [
        ("restored", "older than the fleet's receipts", ["first"]),
        ("foreign", "not the store", ["first"]),
        ("missing ledger/*/second.json", "second.json is missing", ["first", "second"]),
        ("damaged history/*/*", "history/.* is missing or damaged", ["first", "second"]),
        ("damaged identity/current", "identity/current is missing or damaged", ["first", "second"]),
        ("missing format", "format has disappeared", ["first", "second"]),
        ("damaged delivery-cursors/.exact/*", "delivery-cursors/imaging is missing or damaged", ["first", "second"]),
    ],
)
def test_faulty_store_is_refused_unchanged_until_its_adoption(fault, cause, kept_ids):
    with create_site("a541ae8") as site:
        site.release_files("first")
        site.ground.stop()
        backup = shutil.copytree(site.fleet.store_directory, site.directory / "backup")
        site.ground.start()
        site.release_files("second")
        site.deliver_files()
        site.ground.stop()
        damage_store(site, fault, backup)
        contents = read_tree(site.fleet.store_directory)
        site.start_upgraded_nodes()
        site.wait_for_fault(cause)
        site.send_file("third")
        assert cause.split(".*")[-1] in site.migrate_stores(exit_code=CONFLICT_EXIT_CODE).stderr
        assert read_tree(site.fleet.store_directory) == contents
        assert site.get_state("third") != "acknowledged"
        site.adopt_stores()
        site.release_files("third")
        assert site.list_ids() == [*kept_ids, "third"]


@pytest.mark.parametrize("has_log", [True, False])
def test_damaged_record_is_refused_only_without_a_copy_in_the_log(has_log):
    with create_site("a541ae8") as site:
        site.release_files("first", "second")
        manifests = list_manifests(site)
        site.stop_nodes()
        damage_store(site, "damaged ledger/*/second.json", backup=None)
        if not has_log:
            damage_store(site, "damaged log/*/*", backup=None)
            contents = read_tree(site.fleet.store_directory)
            error = site.migrate_stores(exit_code=CONFLICT_EXIT_CODE).stderr
            assert "second.json is damaged" in error and "--adopt" in error
            assert read_tree(site.fleet.store_directory) == contents
            site.migrate_stores("--adopt")
            del manifests["second"]
        site.upgrade_nodes()
        assert list_manifests(site) == manifests
        site.release_files("first", "third")


@pytest.mark.parametrize("is_lost", [False, True])
def test_migration_waits_for_an_unmounted_store(is_lost):
    with create_site("a541ae8", store_count=2) as site:
        file_ids = [str(index) for index in range(8)]
        site.release_files(*file_ids)
        site.stop_nodes()
        second_store = site.directory / "store-1"
        hidden_path = second_store.rename(site.directory / "hidden")
        second_store.mkdir()
        site.start_upgraded_nodes()
        site.wait_for_fault("store-1: it holds no delivery store")
        assert os.listdir(second_store) == []
        site.adopt_stores("--create") if is_lost else hidden_path.rename(second_store)
        site.wait_for_catalog()
        assert site.list_ids() == (sorted(os.listdir(site.fleet.store_directory / TENANT)) if is_lost else file_ids)


@needs_mounts
def test_full_store_is_left_to_the_earlier_version():
    with create_site("a541ae8") as site:
        site.release_files("scene")
        site.stop_nodes()
        site.fleet.store_directory.rename(site.directory / "original")
        site.fleet.store_directory.mkdir()
        script = 'mount -t tmpfs -o size=1m tmpfs store && cp -a original/. store && "$@"; cat store/.crossflow/format'
        arguments = "--mount", "sh", "-c", script, "sh", BINARY, *site.get_migration_arguments()
        result = site.run_command(*arguments, binary="unshare")
        assert "free bytes" in result.stderr and "format 2" in result.stdout


def test_node_without_memory_refuses_the_store_of_another_fleet():
    with create_site("a541ae8") as site:
        site.release_files("first")
        site.stop_nodes()
        damage_store(site, "foreign", backup=None)
        shutil.rmtree(site.directory / "ground")
        assert "no ground node of this fleet" in site.migrate_stores(exit_code=CONFLICT_EXIT_CODE).stderr


def test_neighbor_reveals_after_the_migration_that_the_store_was_restored():
    with create_site("a541ae8") as site:
        site.release_files("first")
        site.ground.stop()
        backup = shutil.copytree(site.fleet.store_directory, site.directory / "backup")
        site.ground.start()
        site.release_files("second")
        for node in site.fleet.nodes.values():
            node.stop()
        damage_store(site, "restored", backup)
        shutil.rmtree(site.directory / "ground")
        site.migrate_stores()
        site.start_upgraded_nodes()
        site.send_file("second")
        site.wait_for_fault("older than the fleet's receipts")
        assert site.get_state("second") != "acknowledged"
        assert not (site.fleet.store_directory / TENANT / "second").exists()
        site.adopt_stores()
        site.release_files("second")


@pytest.mark.parametrize("commit", COMMITS)
def test_absent_file_of_a_copied_store_gets_no_receipt(commit):
    with create_site(commit) as site:
        site.release_files("present", "absent")
        site.stop_nodes()
        store = site.fleet.store_directory
        subprocess.run(["cp", "-a", store.rename(site.directory / "original"), store], check=True)
        shutil.rmtree(store / TENANT / "absent")
        site.upgrade_nodes()
        site.release_files("present")
        site.send_file("absent")
        site.wait_for_fault(f"{TENANT}/absent", "publication")
        assert site.get_state("absent") != "acknowledged"
        site.run_command("store", "resolve", "--as", "lost", f"{TENANT}/absent", "--socket", site.ground.socket_path)
        wait_until((store / TENANT / "absent/absent").exists)


@pytest.mark.parametrize("backend", BACKENDS)
def test_unresolved_files_and_the_answers_of_an_operator_are_kept(backend):
    with create_site("a541ae8", backend) as site:
        file_ids = "open", "lost", "published"
        site.release_files(*file_ids)
        site.ground.stop()
        if site.minio:
            for file_id in file_ids:
                shutil.rmtree(next(site.directory.glob(f"minio/*/store/.crossflow/objects/{TENANT}/{file_id}.*")))
            site.minio.send_request(f"{BUCKET}/store/.crossflow/origin", "--request", "PUT", "--data", "copy")
        else:
            shutil.rmtree(site.fleet.store_directory / TENANT)
            (site.state_directory / "origin").write_text("copy\n")  # This is what an adoption leaves.
        site.ground.start()
        socket_option = "--socket", site.ground.socket_path
        for file_id in file_ids:
            site.send_file(file_id)
        wait_until(lambda: site.run_command("store", "show", *socket_option).stdout.count("unresolved: ") == 3)
        for file_id in "lost", "published":
            site.run_command("store", "resolve", "--as", file_id, f"{TENANT}/{file_id}", *socket_option)
        wait_until(lambda: site.get_state("published") == "acknowledged")
        wait_until(lambda: site.get_state("lost") in ("acknowledged", "conflict", "cancelled"))
        listed_ids = site.list_ids()
        site.source.stop()

        site.ground.stop()
        site.ground.binary = None
        site.ground.start()
        site.wait_for_fault(f"{TENANT}/open and 0 other", "publication")  # No satellite has asked for it.
        assert site.list_ids() == listed_ids == (["published"] if site.minio else ["lost", "published"])
        site.source.start()
        site.release_files("published")
        assert site.get_state("open") != "acknowledged"
        site.run_command("store", "resolve", "--as", "lost", f"{TENANT}/open", *socket_option)
        wait_until(lambda: site.get_state("open") == "acknowledged")


@pytest.mark.parametrize("backend", BACKENDS)
def test_store_of_a_migrated_fleet_that_is_restored_to_format_2_is_refused(backend):
    with create_site("a541ae8", backend) as site:
        site.release_files("first")
        site.stop_nodes()
        data_path = site.directory / ("minio" if site.minio else "store")
        backup = shutil.copytree(data_path, site.directory / "backup")
        site.upgrade_nodes()
        site.release_files("second")
        site.ground.stop()
        if site.minio:
            site.minio.kill_process()
        shutil.rmtree(data_path)
        backup.rename(data_path)
        if site.minio:
            site.minio.start_process()
        site.ground.start()
        site.wait_for_fault("format 2")
        site.ground.stop()
        for path in site.directory.glob("catalog-*"):
            path.unlink()
        site.ground.start()
        site.wait_for_fault("already delivers into a store that has a catalog")
        site.adopt_stores()
        site.release_files("third")
        assert site.list_ids() == ["first", "third"]


@pytest.mark.parametrize(
    "commit, backend", [(commit, "directory") for commit in COMMITS] + [(commit, "s3") for commit in COMMITS[1:]]
)
@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
def test_earlier_ground_node_acknowledges_nothing_that_the_catalog_lacks(commit, backend, is_paused):
    """Version 0.1.0 never checks its bucket again, so the manual requires that it is stopped."""
    with create_site(commit, backend) as site, ThreadPoolExecutor() as executor:
        sent_ids, is_sending = [], True

        def send_files():
            while is_sending:
                site.send_file(file_id := f"scene-{len(sent_ids)}")
                sent_ids.append(file_id)

        def list_acknowledged_ids():
            return {file_id for file_id in list(sent_ids) if site.get_state(file_id) == "acknowledged"}

        sender = executor.submit(send_files)
        try:
            wait_until(lambda: len(list_acknowledged_ids()) >= 10)
            site.ground.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            site.migrate_stores()
            site.ground.process.send_signal(signal.SIGCONT)
            sent_count = len(sent_ids)
            wait_until(lambda: len(sent_ids) > sent_count + 20)
        finally:
            is_sending = False
        sender.result()
        time.sleep(1)  # An unfenced node acknowledges a file within milliseconds.
        site.ground.stop(signal.SIGKILL)
        rolled_back = subprocess.Popen([site.released_binary, "node", "--config", site.ground.write_configuration()],
                                       env=os.environ | site.ground.environment)
        time.sleep(1.5)
        rolled_back.kill()
        rolled_back.wait()
        acknowledged_ids = list_acknowledged_ids()
        site.stop_nodes()
        site.ground.binary = None
        site.ground.start()
        site.wait_for_catalog()
        imported_ids = set(site.list_ids())
        assert acknowledged_ids <= imported_ids < set(sent_ids)
        assert site.minio or set(os.listdir(site.fleet.store_directory / TENANT)) == imported_ids

        site.upgrade_nodes()
        wait_until(lambda: list_acknowledged_ids() == set(sent_ids))
        assert site.list_ids() == sorted(sent_ids)


@pytest.mark.parametrize(
    "commit, backend", [(commit, "directory") for commit in COMMITS[1:]] + [(commit, "s3") for commit in COMMITS[2:]]
)
def test_earlier_delivery_that_still_runs_repeats_no_file(commit, backend):
    """The tenant takes each file at once, so a second copy would arrive under the same name."""
    with create_site(commit, backend) as site:
        names = [f"scene-{index}" for index in range(400)]
        for name in names:
            (site.directory / "inputs" / name).write_text(name)
        paths = (site.directory / "inputs").iterdir()
        site.run_command("send", "--wait", "--socket", site.source.socket_path, "--tenant", TENANT, *paths)
        site.stop_nodes()
        taken_names = []

        def take_files():
            for path in site.inbox.glob("scene-*"):
                taken_names.append(path.read_text())
                path.unlink()

        arguments = "releases", "deliver", "--follow", "--tenant", TENANT, "--to", site.inbox, *site.get_store_options()
        options = {"env": os.environ | site.ground.environment, "stdout": subprocess.DEVNULL}
        with subprocess.Popen([site.released_binary, *arguments], **options) as delivery:
            try:
                wait_until(lambda: list(site.inbox.glob("scene-*")), interval_s=0.001)
                delivery.send_signal(signal.SIGSTOP)
                site.upgrade_nodes()
                delivery.send_signal(signal.SIGCONT)
                time.sleep(1)
                site.deliver_files()
                take_files()
                time.sleep(1)
                take_files()
            finally:
                delivery.kill()
        assert sorted(taken_names) == sorted(names)
        site.run_command(*arguments[:2], *arguments[3:], exit_code=2, binary=site.released_binary)
