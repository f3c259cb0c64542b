"""The store's space for an upload that a satellite's restart interrupts."""

import signal

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from test_store_availability import start_ground_on_volume
from test_store_identity import wait_for_receipt

MIB = 1 << 20


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_upload_leaves_its_space_to_another_file_id(fleet: LocalFleet, stop_signal: signal.Signals) -> None:
    source = fleet.add_chain(relay_count=1, rate_mbps=1000)
    store_directory = start_ground_on_volume(fleet, "60m")
    fleet.start_nodes()
    with source.connect() as connection:
        header = f"POST /v1/transfers?tenant={TENANT}&file_id=scene HTTP/1.1\r\nContent-Length: {50 * MIB}\r\n\r\n"
        connection.sendall(header.encode() + bytes(24 * MIB))
        wait_until(lambda: fleet.nodes["ground"].get_report()["receiver"]["stored_segments"] == 1)
        source.stop(stop_signal)
    # The abort must survive a run without a contact, and must not include the upload that this run accepts.
    fleet.nodes["relay-0"].stop()
    source.start()
    path = fleet.directory / "other"
    path.write_bytes(bytes(24 * MIB))
    source.send_files("--file-id", "other", path)
    source.run_client("pause", f"{TENANT}/other")
    source.stop()
    fleet.start_nodes()
    wait_until(lambda: not list(store_directory.glob(f".crossflow/staging/{TENANT}/scene.*")))
    source.run_client("resume", f"{TENANT}/other")
    wait_for_receipt(fleet, "other")


def test_delivered_upload_leaves_no_record(fleet: LocalFleet) -> None:
    source = fleet.add_chain(rate_mbps=1000)
    fleet.start_nodes()
    path = fleet.directory / "scene"
    path.write_bytes(bytes(24 * MIB))
    source.send_files("--wait", path)
    wait_until(lambda: not any((fleet.directory / "source/open-uploads").iterdir()))
