"""A catalog that precedes the loss or the retirement of a store, or is lost with it, keeps what the stores know."""

import shutil
import signal

from catalog_access import back_up_catalog, remove_catalog, restore_catalog
from local_fleet import TENANT, wait_until
from test_store_changes import add_directory, list_file_ids, rebuild_catalog, start_chain
from test_store_identity import list_released_ids, run_store_command, send_file, wait_for_fault, wait_for_link

GAP_WARNING = "the catalog omits its files"


def restart_on_backup(fleet, ground):
    ground.stop()
    restore_catalog(fleet)
    ground.start()
    wait_for_fault(ground, "store adopt")
    assert ground.send_request("GET", f"/v1/releases?tenant={TENANT}").status == 503
    wait_for_link(ground)
    run_store_command(ground, "adopt")


def lose_first_store_and_catalog(fleet, ground):
    """Returns the other store."""
    added = add_directory(fleet, ground, "added")
    ground.settings["store"]["locations"].append(added)
    ground.stop(signal.SIGKILL)
    remove_catalog(fleet)
    shutil.rmtree(fleet.store_directory)
    ground.start()
    wait_for_link(ground)
    run_store_command(ground, "adopt", "--lost", "0")
    return added


def test_loss_of_a_store_and_the_catalog_warns_of_the_unknown_files(fleet):
    ground = start_chain(fleet, "unknown")
    added = lose_first_store_and_catalog(fleet, ground)
    send_file(fleet, "later", "--wait")
    wait_until(lambda: ground.send_request("GET", "/v1/stores/losses").json["is_complete"])
    assert GAP_WARNING in run_store_command(ground, "lost").stderr
    assert list_file_ids(fleet, added) == ["later"]
    assert GAP_WARNING in rebuild_catalog(fleet)


def test_backup_that_precedes_the_loss_of_a_store_is_adopted(fleet):
    ground = start_chain(fleet, "saved")
    back_up_catalog(fleet)
    added = lose_first_store_and_catalog(fleet, ground)
    send_file(fleet, "later", "--wait")
    fleet.store_directory = added
    restart_on_backup(fleet, ground)
    send_file(fleet, "last", "--wait")
    assert list_released_ids(added) == {"later", "last"}
    wait_until(lambda: ground.send_request("GET", "/v1/stores/losses").json["is_complete"])
    assert run_store_command(ground, "lost").stdout == f"{TENANT}/saved\n"


def test_backup_that_precedes_a_retirement_regains_the_later_releases_of_that_store(fleet):
    ground = start_chain(fleet, "saved")
    back_up_catalog(fleet)
    send_file(fleet, "unsaved", "--wait")
    added = add_directory(fleet, ground, "added")
    ground.settings["store"]["locations"].append(added)
    shutil.rmtree(fleet.store_directory / TENANT)
    wait_until(lambda: '"retired"' in ground.send_request("POST", "/v1/stores/retire?index=0").text, interval_s=0.5)
    shutil.rmtree(fleet.store_directory)
    fleet.store_directory = added
    restart_on_backup(fleet, ground)
    for file_id in "unsaved", "last":
        send_file(fleet, file_id, "--wait")
    assert list_released_ids(added) == {"last"}
    assert list_file_ids(fleet, added) == ["last", "saved", "unsaved"]
