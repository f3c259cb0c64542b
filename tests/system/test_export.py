"""`crossflow export` returns the spooled copy of a transfer that cannot be delivered."""

import os

import pytest

from api_proxy import intercept_requests
from local_fleet import TENANT, LocalFleet, run_crossflow


@pytest.mark.parametrize("size", [0, 100, 2_500_000])
def test_moved_file_is_recovered_after_a_conflict(fleet: LocalFleet, size: int) -> None:
    source = fleet.add_chain(1)
    fleet.start_nodes()
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "scene", "-", input="other contents")
    path, expected = fleet.directory / "scene.tif", os.urandom(size)
    path.write_bytes(expected)
    source.send_files("--wait", "--move", "--file-id", "scene", path, exit_code=6)
    assert not path.exists()

    source.run_client("export", "scene", "--output", path)
    assert path.read_bytes() == expected
    assert "exists" in source.run_client("export", "scene", "--output", path, exit_code=6).stderr
    [transfer] = source.send_files("--wait", "--move", path)
    assert fleet.get_release_path(transfer).read_bytes() == expected
    source.run_client("cancel", "--wait", "scene")
    source.run_client("export", "scene", "--output", path, exit_code=6)
    assert not list(fleet.directory.glob("scene.tif*"))


@pytest.mark.parametrize("damaged", [b"b" + b"a" * 1_499_999, b"a" * 1_234_567], ids=["changed", "truncated"])
def test_damaged_copy_is_exported_only_as_a_partial_file(fleet: LocalFleet, damaged: bytes) -> None:
    source = fleet.add_chain()
    source.start()
    source.send_files("--file-id", "scene", "-", input="a" * 1_500_000)
    assert source.send_request("GET", f"/v1/transfers/{TENANT}/scene/content").status == 409
    source.stop()
    [content_path] = fleet.directory.glob("source/spool/content/" + "?" * 16)
    content_path.write_bytes(damaged)
    fleet.start_nodes()
    assert "failed" in source.run_client("status", "--wait", "scene", exit_code=1).stdout

    path = fleet.directory / "scene.tif"
    assert "scene.tif.partial" in source.run_client("export", "scene", "--output", path, exit_code=1).stderr
    assert not path.exists()
    assert (fleet.directory / "scene.tif.partial").read_bytes() == damaged


def test_file_created_during_the_copy_is_not_replaced(fleet: LocalFleet) -> None:
    source = fleet.add_chain(1)
    fleet.start_nodes()
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "scene", "-", input="released")
    source.send_files("--wait", "--file-id", "scene", "-", input="spooled", exit_code=6)
    path = fleet.directory / "scene.tif"
    with intercept_requests(source, b"/content", lambda: path.write_text("concurrent")) as proxy_path:
        result = run_crossflow("export", "scene", "--socket", proxy_path, "--output", path, exit_code=6)
    assert path.read_text() == "concurrent"
    assert "scene.tif.partial holds the verified copy" in result.stderr
    assert (fleet.directory / "scene.tif.partial").read_text() == "spooled"
