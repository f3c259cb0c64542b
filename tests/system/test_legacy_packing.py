"""Packing beside a ground node of the previous release that sends no telemetry."""

from clock_offset import make_clock_environment
from local_fleet import PREVIOUS_BINARY, TENANT, LocalFleet, run_crossflow, wait_until
from test_store_identity import send_file
from test_store_restore import needs_previous_release


@needs_previous_release
def test_records_are_packed_only_after_an_idle_legacy_node_is_revoked(fleet: LocalFleet) -> None:
    fleet.add_chain()
    legacy_ground = fleet.nodes["ground"]
    legacy_ground.binary = PREVIOUS_BINARY
    legacy_ground.environment |= make_clock_environment("-10d")
    fleet.start_nodes()
    for file_id in ("a", "b"):
        send_file(fleet, file_id, "--wait")
    state_directory = fleet.store_directory / ".crossflow"
    (state_directory / "compaction").mkdir()
    for key in "compaction/start", "temporary/legacy-probe":
        (state_directory / key).write_text("2020-01-01T00:00:00.000000Z")

    def is_packed() -> bool:
        return (state_directory / f"ledger/{TENANT}/a.json").stat().st_nlink > 1

    ground = fleet.add_node("ground-2", "ground")
    ground.start()
    wait_until(lambda: is_packed() or ground.read_log_events("compaction_failed"))
    assert not is_packed()
    assert "ground node ground sends no telemetry" in ground.read_log_events("compaction_failed")[0]["error"]
    run_crossflow("keys", "revoke", "ground", "--keys", fleet.directory / "keys", "--socket", ground.socket_path)
    ground.stop()  # A restart precedes the retry of the compaction.
    ground.start()
    wait_until(is_packed)


def test_empty_time_records_restart_their_delays(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "scene", "--wait")
    ground = fleet.nodes["ground"]
    ground.stop()
    paths = [fleet.store_directory / ".crossflow" / key for key in ("compaction/start", "temporary/legacy-probe")]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("")
    ground.start()
    wait_until(lambda: all(path.read_text() for path in paths) or ground.read_log_events("compaction_failed"))
    assert all(path.read_text() for path in paths)
