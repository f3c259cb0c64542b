"""Sets up a watched directory, and reads its results."""

from pathlib import Path
from typing import Any

from local_fleet import TENANT, LocalFleet, Node, wait_until


def add_watching_source(fleet: LocalFleet, **settings: object) -> tuple[Node, Path]:
    directory = fleet.directory / "outgoing"
    directory.mkdir()
    source = fleet.add_chain()
    source.settings["watch"] = [dict(settings, directory="outgoing", tenant=TENANT, settle_s=0.1)]
    return source, directory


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
