"""Neither `send` nor a watch sends or removes the files of a node."""

import os
import shutil
import subprocess
from pathlib import Path

from local_fleet import BINARY, TENANT, TIMEOUT_S, LocalFleet, Node, wait_until
from unix_users import needs_mounts
from watching import add_watching_source, list_transfers, wait_for_entries, wait_for_names


def fill_store_and_spool(fleet: LocalFleet, source: Node) -> Path:
    """Releases the file `released`, and returns the spool's copy of the file `spooled`."""
    fleet.start_nodes()
    source.send_files("--wait", "--file-id", "released", "-", input="contents")
    fleet.nodes["station"].stop()
    source.send_files("--file-id", "spooled", "-", input="x" * 3_000_000)
    paths = (path for path in (fleet.directory / "source/spool").rglob("*") if path.is_file())
    return next(path for path in paths if b"x" * 1_000_000 in path.read_bytes())


def test_move_of_the_parent_directory_takes_only_ordinary_files(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    spooled = fill_store_and_spool(fleet, source)
    (fleet.directory / "scene").write_text("contents")
    (fleet.directory / "station.log").unlink()
    kept_paths = [spooled, *fleet.directory.glob("keys/**/*"), *fleet.directory.glob("*.toml")]
    kept_paths += fleet.store_directory.glob(f"{TENANT}/**/*")
    source.send_files("--move", ".", cwd=fleet.directory, exit_code=2)
    assert wait_for_names(source, 3) == ["released", "scene", "spooled"]
    assert all(path.exists() for path in kept_paths)

    (fleet.directory / "alias").symlink_to(spooled.parent)
    for path in "keys/ca.key", "alias", f"alias/{spooled.name}", f"store/{TENANT}":
        source.send_files(fleet.directory / path, exit_code=2)
    with (fleet.directory / "keys/source.key").open() as key:
        source.send_files("-", stdin=key, exit_code=2)
    assert len(list_transfers(source)) == 3
    source.send_files(source.configuration_path)  # It is named and holds no secret.


def test_links_and_copies_are_recognized(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    os.link(fill_store_and_spool(fleet, source), directory / "a")
    os.link(fleet.directory / "keys/source.crt", directory / "b")
    shutil.copy(fleet.directory / "keys/ground.key", directory / "c")
    wait_for_entries(source, "rejected", ["a", "b", "c"])
    assert len(source.send_files("--move", directory, exit_code=2)) == 3
    assert len(list_transfers(source)) == 2 and len(os.listdir(directory)) == 3

    (fleet.directory / "original").write_text("contents")
    os.link(fleet.directory / "original", directory / "ordinary")
    wait_until(lambda: not (directory / "ordinary").exists())
    assert "ordinary" in wait_for_names(source, 3)


@needs_mounts
def test_bind_mount_of_a_part_of_the_store_is_recognized(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fill_store_and_spool(fleet, source)
    (fleet.directory / "a view").mkdir()
    script = f'mount --bind store/{TENANT} "a view"; "$0" send --move -s source/api.sock -t {TENANT} "a view"'
    command = ["unshare", "--mount", "sh", "-ec", script, str(BINARY)]
    result = subprocess.run(command, cwd=fleet.directory, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 2 and "delivery store" in result.stderr
    assert (fleet.store_directory / TENANT / "released/released").exists()
