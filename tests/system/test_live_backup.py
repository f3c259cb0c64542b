"""Backups of a directory store that are taken while its ground node releases files."""

import os
import re
import signal
import subprocess

import pytest
from local_fleet import REPOSITORY, TENANT, LocalFleet, run_crossflow, wait_until
from test_store_identity import adopt_stores, list_released_ids, send_file, wait_for_fault, wait_for_receipt


def test_documented_backup_that_overlaps_a_release_needs_an_adoption(fleet: LocalFleet) -> None:
    fleet.add_chain()
    fleet.start_nodes()
    ground = fleet.nodes["ground"]
    send_file(fleet, "early", "--wait")
    commands = re.findall(r"^tar --acls .*", (REPOSITORY / "docs/durability.md").read_text(), re.M)
    for index, command in enumerate(commands):
        if index == 1:
            send_file(fleet, "late", "--wait")
        command = command.replace("/srv/deliveries", str(fleet.store_directory))
        assert subprocess.run(command.split(), cwd=fleet.directory).returncode in (0, 1)  # 1: a file has changed.
    ground.stop()
    fleet.store_directory.rename(fleet.directory / "original")
    fleet.store_directory.mkdir()
    for archive in fleet.directory.glob("*.tar"):
        subprocess.run(["tar", "--acls", "-xf", archive], cwd=fleet.store_directory, check=True)
    ground.start()
    wait_for_fault(ground, "store adopt")
    adopt_stores(ground)
    send_file(fleet, "later", "--wait")
    assert list_released_ids(fleet.store_directory) == {"early", "late", "later"}
    run_crossflow("releases", "verify", "--store", fleet.store_directory, "--ca", fleet.directory / "keys/ca.crt")


# It is not strict, because the file can be complete before its source is paused.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="tar takes a repeated inode number for a hard link")
def test_one_archive_of_several_operands_holds_no_partial_release(fleet: LocalFleet) -> None:
    source = fleet.add_chain()
    fleet.start_nodes()
    send_file(fleet, "early", "--wait")
    content = os.urandom(15_000_000).hex()
    source.send_files("--file-id", "scene", "-", input=content)
    wait_until(lambda: list(fleet.store_directory.glob(".crossflow/staging/*/scene.*/0.*")))
    assert source.process
    source.process.send_signal(signal.SIGSTOP)
    (fleet.store_directory / "padding").write_bytes(b"padding" * 1_000_000)
    command = ["tar", "-cf", "-", ".crossflow", "padding", TENANT]
    with subprocess.Popen(command, cwd=fleet.store_directory, stdout=subprocess.PIPE) as archiver:
        assert archiver.stdout
        chunks = [b""]
        while b"paddingpadding" not in chunks[-1]:
            chunks.append(archiver.stdout.read(1 << 20))
        source.process.send_signal(signal.SIGCONT)
        wait_for_receipt(fleet, "scene")
        chunks.append(archiver.stdout.read())
    backup = fleet.directory / "backup"
    backup.mkdir()
    subprocess.run(["tar", "-xf", "-"], cwd=backup, input=b"".join(chunks), check=True)
    [path] = backup.glob(f"{TENANT}/scene/*")
    is_intact = path.read_text() == content
    assert is_intact
