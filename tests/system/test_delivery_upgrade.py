"""Tenant delivery across an upgrade and a downgrade."""

import json
import os
import shutil
import subprocess

import pytest
from local_fleet import BINARY, REPOSITORY, TENANT, TIMEOUT_S, wait_until
from test_tenant_delivery import TenantFixture

RELEASED_DIRECTORY = REPOSITORY / "build/released"
pytestmark = pytest.mark.skipif(not RELEASED_DIRECTORY.exists(), reason="run scripts/build-released.sh")


def run_binary(fleet, binary, *arguments):
    command = [binary, *arguments, "--tenant", TENANT]
    return subprocess.run(command, cwd=fleet.directory, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S)


def restart_nodes(fleet, binary):
    for node in fleet.nodes.values():
        if node.process:
            node.stop()
        node.binary = binary
    fleet.start_nodes()


@pytest.mark.parametrize("earlier_commits", [[], ["eda05ab"]], ids=["directly", "after_an_omission"])
def test_every_release_of_several_format_1_stores_is_delivered_and_billed(fleet, earlier_commits):
    source, file_count = fleet.add_chain(), 20
    store_options = "--store", "store", "--store", "store-2"
    fleet.nodes["ground"].settings["store"] = {"locations": [fleet.directory / name for name in store_options[1::2]]}
    for name in "inputs", "inbox", "store-2":
        (fleet.directory / name).mkdir()
    for index in range(file_count):
        (fleet.directory / "inputs" / str(index)).write_text(str(index))
    restart_nodes(fleet, RELEASED_DIRECTORY / "1402ec3/crossflow")
    arguments = "send", "--wait", "--socket", source.socket_path, *(fleet.directory / "inputs").iterdir()
    run_binary(fleet, source.binary, *arguments).check_returncode()
    restart_nodes(fleet, BINARY)
    wait_until(lambda: run_binary(fleet, BINARY, "releases", "list", "--since", "1h", *store_options).returncode == 0)

    for binary in [*(RELEASED_DIRECTORY / commit / "crossflow" for commit in earlier_commits), BINARY]:
        run_binary(fleet, binary, "releases", "deliver", "--to", "inbox", *store_options).check_returncode()
        usage = json.loads(run_binary(fleet, binary, "usage", "--json", *store_options).stdout)
    assert (len(os.listdir(fleet.directory / "inbox")), usage["file_count"]) == (file_count, file_count)


def test_delivery_continues_after_a_downgrade(fleet):
    site = TenantFixture(fleet)
    previous_binary = RELEASED_DIRECTORY / "1357db8/crossflow"
    for index, binary in enumerate([previous_binary, BINARY, previous_binary, BINARY]):
        site.send_file(str(index))
        assert run_binary(fleet, binary, "releases", "deliver", "--store", "store", "--to", "inbox").returncode == 0
        assert os.listdir(site.inbox) == [str(index)]
        (site.inbox / str(index)).unlink()


def test_format_1_release_that_is_published_after_its_log_entry_is_delivered(fleet):
    source, ground = fleet.add_chain(), fleet.nodes["ground"]
    state_directory = fleet.store_directory / ".crossflow"
    deliver_arguments = "releases", "deliver", "--store", "store", "--to", "inbox"
    (fleet.directory / "inbox").mkdir()
    (fleet.directory / "scene").write_text("scene")
    restart_nodes(fleet, RELEASED_DIRECTORY / "1402ec3/crossflow")
    (fleet.store_directory / TENANT).touch()  # Prevents the publication.
    run_binary(fleet, source.binary, "send", "--socket", source.socket_path, "--file-id", "scene", "scene")
    wait_until((state_directory / "ledger" / TENANT / "scene.json").exists)
    ground.stop()
    (fleet.store_directory / TENANT).unlink()
    shutil.rmtree(state_directory / "staging")
    restart_nodes(fleet, BINARY)
    wait_until(lambda: run_binary(fleet, BINARY, *deliver_arguments).returncode == 0)

    command = [BINARY, "store", "resolve", "--as", "lost", f"{TENANT}/scene", "--socket", ground.socket_path]
    wait_until(lambda: subprocess.run(command).returncode == 0, interval_s=0.2)
    wait_until((fleet.store_directory / TENANT / "scene").exists)
    run_binary(fleet, BINARY, *deliver_arguments).check_returncode()
    assert os.listdir(fleet.directory / "inbox") == ["scene"]


def test_second_upgrade_continues_after_the_deliveries_of_the_downgrade(fleet):
    site = TenantFixture(fleet)
    for index, binary in enumerate([BINARY, RELEASED_DIRECTORY / "eda05ab/crossflow", BINARY]):
        site.send_file(str(index))
        assert run_binary(fleet, binary, "releases", "deliver", "--store", "store", "--to", "inbox").returncode == 0
        # This is the state after the retention period.
        shutil.rmtree(fleet.store_directory / TENANT / str(index))
        shutil.rmtree(fleet.store_directory / ".crossflow/deliveries")
