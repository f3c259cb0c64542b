"""Each module includes only modules in lower layers (docs/architecture.md)."""

import re
from pathlib import Path

import pytest

LAYERS = [
    "base",
    "bargaining coding crypto text wire",
    "link storage",
    "forwarding control",
    "transfer fleet",
    "node",
    "api contact_plan releases",
    "client daemon",
    "testbed/link_model testbed/simulated_credentials testbed/simulated_disk",
    "testbed/emulated_network testbed/scenario",
    "testbed/run_record",
    "testbed/report",
    "testbed/emulator testbed/simulator",
    "testbed/fault_trials",
    "cli",
]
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
        ("unlisted", "base/time.hpp", "unlisted is not in LAYERS"),
    ],
)
def test_violation_is_reported(tmp_path: Path, module: str, header: str, expected: str) -> None:
    (tmp_path / module).mkdir()
    (tmp_path / module / "sample.cpp").write_text(f'#include "base/error.hpp"\n#include "{header}"\n')
    assert find_violations(tmp_path) == [expected]
