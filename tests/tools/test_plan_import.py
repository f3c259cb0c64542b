"""`crossflow plan import`. Sanitizer builds cannot run under the memory limit."""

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


def test_warns_only_about_delays_beyond_the_round_trip_limit(tmp_path: Path) -> None:
    (tmp_path / "plan").write_text("a contact +0 +9 1 2 1000\na contact +0 +9 2 1 1000\na range +0 +9 1 2 1\n")
    command = [BINARY, "plan", "import", tmp_path / "plan", "--output", tmp_path / "links.csv"]
    assert "one-way delay" in subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert not subprocess.run([*command, "--delay-ms", "999"], capture_output=True, check=True).stderr
