"""Sending a file that a tenant has taken from a store."""

import os

from local_fleet import LocalFleet


def test_release_that_is_renamed_out_of_the_store_and_linked_is_sent(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    [transfer] = source.send_files("--wait", "-", input="contents")
    path = fleet.get_release_path(transfer).rename(fleet.directory / "taken")
    os.link(path, fleet.directory / "snapshot")
    source.send_files(path)
