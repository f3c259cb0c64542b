"""Each module includes only modules in lower layers, and flight code only flight code (docs/architecture.md)."""

import re
from pathlib import Path

import pytest

FLIGHT_LAYERS = [
    "base",
    "bargaining coding crypto storage/naming text wire",
    "allocation fleet_channel link storage/file_system tenant_access transfer/format",
    "control forwarding storage/spool",
    "fleet_documents storage/spool_format_1 transfer/source",
    "commands fleet_agent",
    "node/common",
    "api node/satellite",
    "client daemon/runtime telemetry",
    "daemon/http daemon/udp daemon/watch",
    "daemon/configuration",
    "daemon/process",
    "cli/common daemon/satellite",
    "cli/flight",
]
GROUND_LAYERS = [
    "authority contact_plan pages/common storage/s3",
    "storage/store",
    "storage/release_protocol",
    "storage/store_backends",
    "storage/rollback_detection",
    "inventory operations publishing releases transfer/ground",
    "node/ground pages/operations",
    "cli/ground daemon/ground",
]
TESTBED_LAYERS = [
    "testbed/link_model testbed/random_trials testbed/simulated_credentials testbed/simulated_disk",
    "testbed/baselines testbed/emulated_network testbed/scenario testbed/virtual_fleet",
    "testbed/run_record",
    "testbed/report",
    "testbed/emulator testbed/simulator",
    "testbed/fault_trials testbed/fleet_trials",
    "cli/testbed",
]
LAYERS = [*FLIGHT_LAYERS, *GROUND_LAYERS, *TESTBED_LAYERS, "executables"]
LAYER_INDICES = {Path(module): index for index, layer in enumerate(LAYERS) for module in layer.split()}


def find_violations(source_directory: Path) -> list[str]:
    paths = sorted(source_directory.rglob("*.[ch]pp"))
    assert paths
    violations = []
    for path in paths:
        module = path.parent.relative_to(source_directory)
        if module not in LAYER_INDICES:
            violations.append(f"{module} is not in LAYERS")
            continue
        for header in map(Path, re.findall(r'^#include "(.+?)"', path.read_text(), re.MULTILINE)):
            if header.parent != module and LAYER_INDICES.get(header.parent, len(LAYERS)) >= LAYER_INDICES[module]:
                violations.append(f"{module / path.name} includes {header}")
    return violations


def test_includes_point_to_lower_layers() -> None:
    assert find_violations(Path(__file__).resolve().parents[1] / "src") == []


@pytest.mark.parametrize(
    "module, header, expected",
    [
        ("link", "node/common/node.hpp", "link/sample.cpp includes node/common/node.hpp"),
        ("coding", "wire/symbol.hpp", "coding/sample.cpp includes wire/symbol.hpp"),
        ("link", "../node/common/node.hpp", "link/sample.cpp includes ../node/common/node.hpp"),
        ("cli/flight", "storage/s3/s3_client.hpp", "cli/flight/sample.cpp includes storage/s3/s3_client.hpp"),
        ("cli/ground", "testbed/link_model/model.hpp", "cli/ground/sample.cpp includes testbed/link_model/model.hpp"),
        ("unlisted", "base/time.hpp", "unlisted is not in LAYERS"),
    ],
)
def test_violation_is_reported(tmp_path: Path, module: str, header: str, expected: str) -> None:
    (tmp_path / module).mkdir(parents=True)
    (tmp_path / module / "sample.cpp").write_text(f'#include "base/error.hpp"\n#include "{header}"\n')
    assert find_violations(tmp_path) == [expected]
