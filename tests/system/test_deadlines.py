"""A file's deadline, from its submission to the ground's reports."""

import json

from local_fleet import TENANT, LocalFleet, run_crossflow, wait_until

PAST_TIME = "2020-03-01T12:00:00.000000Z"


def test_the_ground_shows_each_missed_deadline(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    for file_id, options in ("late", ["--deadline", PAST_TIME]), ("timely", ["--deadline", "3600"]), ("plain", []):
        source.send_files("--wait", "--file-id", file_id, *options, "-", input="x" * 20_000_000)
        status = ground.run_client("status", f"{TENANT}/{file_id}").stdout
        assert ("deadline" in status, "missed" in status) == (bool(options), file_id == "late")

    store = "--store", fleet.store_directory
    releases = map(json.loads, run_crossflow("releases", "list", *store, "--json").stdout.splitlines())
    deadlines = {release["file_id"]: release.get("deadline") for release in releases}
    assert deadlines["late"] == PAST_TIME and deadlines["timely"] > PAST_TIME and deadlines["plain"] is None
    run_crossflow("releases", "verify", *store, "--ca", fleet.directory / "keys/ca.crt")
    usage = json.loads(run_crossflow("usage", *store, "--json").stdout)
    assert (usage["file_count"], usage["late_file_count"]) == (3, 1)


def test_the_ground_shows_an_overdue_file_that_is_still_on_board(fleet: LocalFleet) -> None:
    source = fleet.add_chain(rate_mbps=1)
    fleet.start_nodes()
    source.send_files("--file-id", "overdue", "--deadline", PAST_TIME, "-", input="x" * 50_000_000)

    def list_transfers() -> list[dict[str, object]]:
        return list(fleet.nodes["ground"].send_request("GET", "/v1/fleet/transfers").json["transfers"])

    wait_until(list_transfers)
    assert [(transfer["deadline"], transfer["is_late"]) for transfer in list_transfers()] == [(PAST_TIME, True)]
