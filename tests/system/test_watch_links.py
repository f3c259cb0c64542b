"""A watch follows no symbolic link of a tenant."""

import os
import signal

from local_fleet import wait_until
from unix_users import PRODUCER_ID, needs_other_users
from watching import add_watching_source, list_transfers, wait_for_names, wait_for_watch


def test_link_in_place_of_a_new_directory_reveals_no_name(fleet):
    source, directory = add_watching_source(fleet)
    (fleet.directory / "private").mkdir()
    (fleet.directory / "private/secret").touch()
    source.start()
    wait_for_watch(source, directory)
    source.process.send_signal(signal.SIGSTOP)
    os.waitpid(source.process.pid, os.WUNTRACED)
    (directory / "latest").mkdir()
    (directory / "latest").rmdir()
    (directory / "latest").symlink_to("../private")
    source.process.send_signal(signal.SIGCONT)
    wait_for_watch(source, directory)
    assert [entry["name"] for entry in source.get_report()["watches"][0]["entries"]] == ["latest"]


@needs_other_users
def test_link_of_a_tenant_in_place_of_the_watched_directory_is_a_fault(fleet):
    source, directory = add_watching_source(fleet, move=True)
    source.settings["watch"].append(source.settings["watch"][0] | {"directory": "private", "completion": "marker"})
    (fleet.directory / "private").mkdir()
    (fleet.directory / "private/secret").touch()
    directory.rmdir()
    directory.symlink_to("private")
    os.lchown(directory, PRODUCER_ID, PRODUCER_ID)
    source.start()
    wait_until(lambda: f"symbolic link of user {PRODUCER_ID}" in source.get_faults().get("watch", ""))
    assert list_transfers(source) == [] and (fleet.directory / "private/secret").exists()


def test_link_of_the_operator_is_followed(fleet):
    source, directory = add_watching_source(fleet)
    directory.rename(fleet.directory / "volume")
    (fleet.directory / "absolute").symlink_to(fleet.directory / "volume")
    directory.symlink_to("./keys/../absolute/")
    (directory / "scene").touch()
    source.start()
    assert wait_for_names(source, 1) == ["scene"]
