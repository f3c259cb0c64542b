"""A lost, restored or late catalog gives an error or a true answer."""

import time
from datetime import datetime

import pytest
from catalog_access import back_up_catalog, remove_catalog, restore_catalog
from local_fleet import TENANT, create_fleet, run_crossflow, wait_until
from test_store_identity import send_file


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_lost_catalog_denies_no_release(catalog):
    with create_fleet(catalog=catalog) as fleet:
        fleet.add_chain()
        fleet.start_nodes()
        send_file(fleet, "scene", "--wait")
        ground = fleet.nodes["ground"]
        ground.stop()
        remove_catalog(fleet)
        ground.start()
        for route in "releases/scene", "progress/scene", "releases", "usage":
            assert ground.send_request("GET", f"/v1/{route}?tenant={TENANT}").status == 503


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a ground node notices the restore")
def test_restored_catalog_denies_no_release_before_its_recovery(fleet):
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "earlier", "--wait")
    back_up_catalog(fleet)
    send_file(fleet, "later", "--wait")
    fleet.nodes["ground"].stop()
    restore_catalog(fleet)
    run_crossflow("releases", "list", "later", "--tenant", TENANT, "--store", fleet.store_directory, exit_code=4)


def test_delayed_report_claims_no_file_that_was_accepted_after_it(fleet):
    source = fleet.add_chain(delay_ms=100, loss=0.3)  # A message's age omits its retransmissions.
    source.settings["transmit_start"] = 4e9
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    acceptance_times = {}
    complete_times = set()

    def check_listing():
        page = ground.send_request("GET", "/v1/fleet/transfers").json
        for satellite in page["satellites"]:
            if satellite["complete_time"] and not page["catalog_error"]:
                complete_time = datetime.fromisoformat(satellite["complete_time"]).timestamp()
                complete_times.add(complete_time)
                expected_ids = {file_id for file_id, end in acceptance_times.items() if end < complete_time}
                assert expected_ids <= {transfer["file_id"] for transfer in page["transfers"]}
        file_id = str(len(acceptance_times))
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}&file_id={file_id}", "a").status == 201
        acceptance_times[file_id] = time.time()
        return len(complete_times) >= 4

    wait_until(check_listing, interval_s=0.1)
