"""Readers that name several stores, the first of which is gone."""

import json

import pytest
from local_fleet import TENANT, run_crossflow
from test_store_changes import run_releases
from test_two_copies import destroy_store, start_pair, take_files


@pytest.mark.parametrize("has_mount_point", [True, False])
def test_listing_and_delivery_continue_without_the_first_store(fleet, has_mount_point):
    _, stores = start_pair(fleet, "scene")
    destroy_store(stores[0])
    if has_mount_point:
        stores[0].mkdir()
    first_option = "--store", stores[0]
    lines = run_releases(fleet, stores[1], "list", "--json", *first_option).stdout.splitlines()
    assert [json.loads(line)["file_id"] for line in lines] == ["scene"]
    (fleet.directory / "inbox").mkdir()
    run_releases(fleet, stores[1], "deliver", "--tenant", TENANT, "--to", "inbox", *first_option)
    assert take_files(fleet.directory / "inbox") == ["scene"]


def test_error_names_the_first_location_if_none_is_a_store(tmp_path):
    result = run_crossflow("releases", "list", "--store", tmp_path / "a", "--store", tmp_path / "b", exit_code=5)
    assert f"{tmp_path}/a is not a delivery store" in result.stderr
