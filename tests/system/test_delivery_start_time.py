"""Releases that the first run's --since has excluded stay excluded."""

import os

import pytest
import test_tenant_delivery
from local_fleet import BINARY, wait_until
from test_delivery_upgrade import RELEASED_DIRECTORY, restart_nodes, run_binary

site = test_tenant_delivery.site


@pytest.mark.parametrize("arguments", [("deliver", "--to", "inbox"), ("list", "--cursor", "cursor")])
@pytest.mark.parametrize("start_time", ["0s", "2100-01-01"])
def test_run_without_a_start_time_continues_the_first_run(site, arguments, start_time):
    site.send_file("excluded")
    assert site.run_releases(*arguments, "--since", start_time) == []
    assert site.run_releases(*arguments) == []


@pytest.mark.parametrize("has_refused_run", [False, True])
def test_start_time_applies_after_a_refused_command(site, has_refused_run):
    site.send_file("excluded")
    if has_refused_run:
        site.run_releases("deliver", "--to", "ftp://inbox", exit_code=2)
    assert site.run_releases("deliver", "--to", "inbox", "--since", "0s") == []


@pytest.mark.skipif(not (RELEASED_DIRECTORY / "eda05ab").exists(), reason="run scripts/build-released.sh")
@pytest.mark.parametrize("store_count", [1, 2])
def test_upgrade_delivers_no_excluded_release_of_format_1(fleet, store_count):
    source, store_names = fleet.add_chain(), ["store", "store-2"][:store_count]
    store_options = [f"--store={name}" for name in store_names]
    fleet.nodes["ground"].settings["store"] = {"locations": [fleet.directory / name for name in store_names]}
    for name in "inbox", "store-2":
        (fleet.directory / name).mkdir()
    (fleet.directory / "excluded").write_text("x")
    restart_nodes(fleet, RELEASED_DIRECTORY / "1402ec3/crossflow")
    run_binary(fleet, source.binary, "send", "--wait", "--socket", source.socket_path, "excluded").check_returncode()
    restart_nodes(fleet, RELEASED_DIRECTORY / "eda05ab/crossflow")
    wait_until(lambda: run_binary(fleet, BINARY, "releases", "list", "--since", "1h", *store_options).returncode == 0)
    arguments = "releases", "deliver", "--to", "inbox", *store_options
    run_binary(fleet, source.binary, *arguments, "--since", "0s").check_returncode()
    run_binary(fleet, BINARY, *arguments).check_returncode()
    assert os.listdir(fleet.directory / "inbox") == []
