"""Each module includes only modules in lower layers, and flight code only flight code (docs/architecture.md)."""

import re
from pathlib import Path

import pytest

FLIGHT_LAYERS = [
    "base/core",
    "mesh/bargaining base/coding base/crypto base/naming base/text base/wire",
    "mesh/allocation fleet/channel mesh/link base/file_system api/tenant_access transfer/format",
    "base/sqlite mesh/control mesh/forwarding satellite/spool",
    "fleet/documents migration/satellite_ids migration/spool_format_1 transfer/source",
    "fleet/acceptances fleet/commands fleet/agent",
    "node/common",
    "api/common node/satellite",
    "api/client daemon/runtime fleet/telemetry",
    "daemon/http daemon/udp satellite/watch",
    "daemon/configuration",
    "daemon/process",
    "cli/common satellite/service",
    "cli/flight",
]
GROUND_LAYERS = [
    "fleet/authority fleet/contact_plan fleet/pages/common ground/database ground/s3",
    "ground/acceptances ground/store",
    "ground/content ground/destinations",
    "ground/catalog",
    "migration/log_cursors",
    "ground/queries",
    "ground/delivery",
    "migration/store_format_2",
    "fleet/inventory fleet/operations fleet/publishing transfer/ground",
    "node/ground fleet/pages/operations",
    "ground/service",
    "cli/ground",
]
TESTBED_LAYERS = [
    "testbed/link_model testbed/random_trials testbed/simulated_credentials testbed/simulated_disk testbed/slow_io",
    "testbed/baselines testbed/emulated_network testbed/scenario testbed/simulated_catalog",
    "testbed/run_record testbed/virtual_fleet",
    "testbed/report",
    "testbed/emulator testbed/simulator",
    "testbed/fault_trials testbed/fleet_trials",
    "cli/testbed",
]
LAYERS = [*FLIGHT_LAYERS, *GROUND_LAYERS, *TESTBED_LAYERS, "cli/executables"]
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
        ("mesh/link", "node/common/node.hpp", "mesh/link/sample.cpp includes node/common/node.hpp"),
        ("base/coding", "base/wire/symbol.hpp", "base/coding/sample.cpp includes base/wire/symbol.hpp"),
        ("mesh/link", "../node/common/node.hpp", "mesh/link/sample.cpp includes ../node/common/node.hpp"),
        ("cli/flight", "ground/s3/s3_client.hpp", "cli/flight/sample.cpp includes ground/s3/s3_client.hpp"),
        ("cli/ground", "testbed/link_model/model.hpp", "cli/ground/sample.cpp includes testbed/link_model/model.hpp"),
        ("unlisted", "base/core/time.hpp", "unlisted is not in LAYERS"),
    ],
)
def test_violation_is_reported(tmp_path: Path, module: str, header: str, expected: str) -> None:
    (tmp_path / module).mkdir(parents=True)
    (tmp_path / module / "sample.cpp").write_text(f'#include "base/core/error.hpp"\n#include "{header}"\n')
    assert find_violations(tmp_path) == [expected]
