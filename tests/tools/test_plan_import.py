"""The memory use of `crossflow plan import`. Sanitizer builds cannot run under the limit."""

import resource
import subprocess
from pathlib import Path

BINARY = Path(__file__).parents[2] / "build/release/crossflow"
MAX_DATA_BYTES = 64 << 20


def test_million_contacts_fit_in_64_mib(tmp_path: Path) -> None:
    with (tmp_path / "plan").open("w") as plan:
        for index in range(1_000_000):
            plan.write(f"a contact +{index} +{index + 5} {index % 500 + 1} {index % 500 + 2} 125000000\n")
    result = subprocess.run(
        [BINARY, "plan", "import", tmp_path / "plan", "--output", tmp_path / "links.csv"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (MAX_DATA_BYTES, MAX_DATA_BYTES)),
        capture_output=True,
        text=True,
    )
    assert "Wrote 1000000 links" in result.stdout, result.stderr
