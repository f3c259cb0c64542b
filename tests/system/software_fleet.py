"""Satellites that can activate software, and the versions that they are given."""

import shlex
from pathlib import Path

from fleet_operator import Operator
from local_fleet import BINARY, REPOSITORY, LocalFleet, Node, link_nodes

GOOD_VERSION = f'#!/bin/sh\nexec {shlex.quote(str(BINARY))} "$@"\n'
CRASHING_VERSION = "#!/bin/sh\nkill -SEGV $$\n"
HANGING_VERSION = "#!/bin/sh\nexec sleep 1000\n"


def allow_software(node: Node) -> Path:
    """Returns the upload directory."""
    uploads, software = (node.log_path.with_suffix(suffix) for suffix in (".uploads", ".software"))
    uploads.mkdir()
    software.mkdir()
    node.settings["operations"] = node.settings.get("operations", {}) | {
        "upload_directory": uploads,
        "software_directory": software,
        "software_installer": REPOSITORY / "examples/install_software.sh",
    }
    return uploads


def start_ring(fleet: LocalFleet, satellite_count: int) -> Operator:
    """The first and the last satellite link with the station, which has two ground nodes. Even ones form a domain."""
    names = [f"sat-{index}" for index in range(satellite_count)]
    fleet.issue_keys("satellite", *names)
    ring = [fleet.add_node(name, "satellite", domain=f"plane-{index % 2}") for index, name in enumerate(names)]
    for node in ring:
        allow_software(node)
    station = fleet.add_node("station", "station")
    for first, second in zip([station, *ring], [*ring, station]):
        link_nodes(first, second, 100)
    for name in "ground", "ground-2":
        link_nodes(station, fleet.add_node(name, "ground"), 100)
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes(*names)
    return operator
