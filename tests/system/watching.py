"""Sets up a watched directory, and reads its results."""

import hashlib
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from local_fleet import TENANT, LocalFleet, Node, wait_until


def add_watching_source(fleet: LocalFleet, **settings: object) -> tuple[Node, Path]:
    directory = fleet.directory / "outgoing"
    directory.mkdir()
    source = fleet.add_chain()
    source.settings["watch"] = [dict(settings, directory="outgoing", tenant=TENANT, settle_s=0.1)]
    return source, directory


def wait_for_watch(source: Node, directory: Path) -> None:
    """Waits until the first watch has handled everything that happened before the call."""
    probe = directory / "probe.tmp"
    for change, is_listed in (probe.touch, True), (probe.unlink, False):
        change()
        wait_until(lambda: is_listed == (probe.name in str(source.get_report()["watches"][0]["entries"])))
    wait_until(lambda: source.get_report()["intake"]["watch_pending_files"] == 0)


@contextmanager
def pause_process(process: subprocess.Popen[bytes]) -> Iterator[None]:
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    yield
    process.send_signal(signal.SIGCONT)


def write_and_rename(path: Path, contents: bytes, modification_time_ns: int | None = None) -> None:
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(contents)
    if modification_time_ns is not None:
        os.utime(temporary_path, ns=(modification_time_ns, modification_time_ns))
    temporary_path.rename(path)


def write_checksums(marker_path: Path, *names: str) -> None:
    """Lists the files `names`, which are relative to the marker, as sha256sum does."""
    lines = (f"{hashlib.sha256((marker_path.parent / name).read_bytes()).hexdigest()}  {name}\n" for name in names)
    write_and_rename(marker_path, "".join(lines).encode())


def start_watch(fleet: LocalFleet, completion: str = "rename", **settings: object) -> tuple[Node, Path]:
    source, directory = add_watching_source(fleet, completion=completion, **settings)
    source.start()
    wait_for_watch(source, directory)
    return source, directory


def list_sizes(source: Node, directory: Path) -> list[int]:
    wait_for_watch(source, directory)
    return sorted(transfer["size_bytes"] for transfer in list_transfers(source))


def list_transfers(source: Node) -> Any:
    return source.send_request("GET", "/v1/transfers").json["transfers"]


def wait_for_names(source: Node, count: int) -> list[str]:
    wait_until(lambda: len(list_transfers(source)) >= count)
    return sorted(transfer["name"] for transfer in list_transfers(source))


def wait_for_entries(source: Node, state: str, names: list[str]) -> dict[str, str]:
    """Waits until exactly the entries `names` have `state`, and returns their reasons."""
    reasons: dict[str, str] = {}

    def has_expected_names() -> bool:
        nonlocal reasons
        entries = source.get_report()["watches"][0]["entries"]
        reasons = {entry["name"]: entry["reason"] for entry in entries if entry["state"] == state}
        return set(reasons) == set(names)

    wait_until(has_expected_names)
    return reasons
