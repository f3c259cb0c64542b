"""The exit code of `crossflow store resolve` with several files."""

from local_fleet import TENANT, LocalFleet, run_crossflow
from test_store_identity import send_file


def test_resolution_exits_with_the_code_of_its_first_error(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    command = "store", "resolve", "--socket", fleet.nodes["ground"].socket_path, "--as", "lost", f"{TENANT}/absent"
    run_crossflow(*command, exit_code=6)
    run_crossflow(*command, "key-without-tenant", exit_code=6)
