"""The store's space for an upload that a satellite's restart interrupts."""

import signal
import socket

import pytest
from local_fleet import TENANT, LocalFleet, wait_until
from test_store_availability import start_ground_on_volume
from test_store_identity import send_file, wait_for_receipt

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
    # The abort must also survive a run without a contact.
    fleet.nodes["relay-0"].stop()
    source.start()
    source.send_files("--file-id", "other", "-", input="x" * 10 * MIB)
    source.stop()
    fleet.start_nodes()
    wait_until(lambda: not list(store_directory.glob(f".crossflow/staging/{TENANT}/scene.*")))
    wait_for_receipt(fleet, "other")


def test_restart_aborts_no_accepted_upload(fleet: LocalFleet) -> None:
    source = fleet.add_chain(rate_mbps=1000)
    source.start()
    # The unsent abort of this upload keeps the record of the next one.
    with source.connect() as connection:
        header = f"POST /v1/transfers?tenant={TENANT} HTTP/1.1\r\nContent-Length: {50 * MIB}\r\n\r\n"
        connection.sendall(header.encode() + bytes(24 * MIB))
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    path = fleet.directory / "scene"
    path.write_bytes(bytes(24 * MIB))
    source.send_files("--file-id", "scene", path)
    source.run_client("pause", f"{TENANT}/scene")
    assert len(list(fleet.directory.glob("source/open-uploads/*"))) == 2
    source.stop()
    fleet.start_nodes()
    send_file(fleet, "first", "--wait")
    source.run_client("resume", f"{TENANT}/scene")
    wait_for_receipt(fleet, "scene")


def test_delivered_upload_leaves_no_record(fleet: LocalFleet) -> None:
    source = fleet.add_chain(rate_mbps=1000)
    fleet.start_nodes()
    path = fleet.directory / "scene"
    path.write_bytes(bytes(24 * MIB))
    source.send_files("--wait", path)
    wait_until(lambda: not any((fleet.directory / "source/open-uploads").iterdir()))
