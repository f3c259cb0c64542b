"""Neither `send` nor a watch sends or removes the files of a node."""

import os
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


def test_configured_paths_are_refused_and_contents_are_not_searched(fleet: LocalFleet) -> None:
    source, directory = add_watching_source(fleet, move=True)
    source.settings["protected_paths"] = ["outgoing/.aws/", "outgoing/*.pem"]
    source.settings["watch"][0]["ignore"] = []
    for name in ".aws/acme/credentials", "client.pem", "inner/public.pem":
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("aws_secret_access_key = x\n")
    os.link(fleet.directory / "keys/source.key", directory / "key")
    source.start()
    names = [".aws/acme/credentials", "client.pem", "key"]
    assert all("protected path" in reason for reason in wait_for_entries(source, "rejected", names).values())
    for name in names:
        source.send_files(directory / name, exit_code=2)
    source.send_files("--move", directory, exit_code=2)
    assert wait_for_names(source, 1) == ["inner/public.pem"] and all((directory / name).exists() for name in names)

    (fleet.directory / "original").write_text("contents")
    os.link(fleet.directory / "original", directory / "ordinary")
    wait_until(lambda: not (directory / "ordinary").exists())
    assert "ordinary" in wait_for_names(source, 2)


def test_key_is_refused_although_certificates_have_its_extension(fleet: LocalFleet) -> None:
    source = fleet.add_node("source", "satellite")
    for key, path in source.settings["keys"].items():
        source.settings["keys"][key] = (fleet.directory / path).rename(fleet.directory / f"{path}.pem")
    source.start()
    for name in "source.key.pem", "source.key.pem.rotated":
        (fleet.directory / "keys" / name).touch()
        source.send_files(fleet.directory / "keys" / name, exit_code=2)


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
