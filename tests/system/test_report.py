"""The report page, offline and live, in headless Chromium."""

import html
import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from emulation import read_until, start_emulation, write_scenario
from local_fleet import REPOSITORY, run_crossflow

CHROMIUM_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --no-proxy-server"
    " --disable-component-update --disable-sync --enable-logging=stderr --dump-dom"
).split()
TRANSFERS = "0,sat-0,imaging,20000000,\n1,sat-1,weather,300000,\n"
LINK_TRAFFIC_HEADER = "start_s,end_s,node,peer,sent_bytes,link_bytes\n"
MARKUP = '</script><!--<img src=x onerror="console.error(1)">&amp;'


def load_page(url: str, *flags: str) -> tuple[str, list[str]]:
    """Returns the page's DOM after its scripts have run, and its console messages."""
    program = shutil.which("chromium")
    assert program, "chromium is not on PATH; scripts/test.sh installs it"
    sandbox_flags = ["--no-sandbox"] if os.geteuid() == 0 else []
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile_directory:
        command = [program, *CHROMIUM_FLAGS, *sandbox_flags, *flags, f"--user-data-dir={profile_directory}", url]
        result = subprocess.run(command, capture_output=True, text=True, check=True, timeout=300)
    return result.stdout, [line for line in result.stderr.splitlines() if ":CONSOLE" in line]


def load_report(url: str, *flags: str) -> str:
    """Asserts that the page was drawn without a console message. Returns its DOM without the scripts."""
    page, messages = load_page(url, *flags)
    assert messages == []
    assert '<body data-state="drawn">' in page
    return re.sub(r"<script.*?</script>", "", page, flags=re.DOTALL)


def get_inner_html(page: str, element_id: str) -> str:
    match = re.search(rf'<(\w+) id="{element_id}"[^>]*>(.*?)</\1>', page, re.DOTALL)
    assert match, element_id
    return match[2]


def load_simulated_report(scenario: Path, exit_code: int = 0) -> str:
    output = scenario.parent / "run"
    run_crossflow("simulate", scenario, "--no-payload", "--output", output, exit_code=exit_code)
    run_crossflow("report", output)
    return load_report((output / "report.html").rename(scenario.parent / "moved.html").as_uri())


def test_script_error_is_detected(tmp_path: Path) -> None:
    (tmp_path / "page.html").write_text("<script>undefinedFunction()</script>")
    _, [message] = load_page((tmp_path / "page.html").as_uri())
    assert "undefinedFunction" in message


@pytest.mark.parametrize("has_positions", [True, False])
def test_offline_page_shows_the_run_and_keeps_markup_as_text(tmp_path: Path, has_positions: bool) -> None:
    settings = f"duration_s = 10\nname = {json.dumps(MARKUP)}"
    scenario = write_scenario(tmp_path, TRANSFERS, "2,sat-2,kill,1\n", settings)
    if has_positions:
        (scenario / "positions.csv").write_text("time_s,node,latitude_deg,longitude_deg\n0,sat-1,9,179\n0,gs-0,0,-179")
    page = load_simulated_report(scenario)
    assert get_inner_html(page, "title") == f"Crossflow: {html.escape(MARKUP, quote=False)}"
    assert "<img" not in page
    assert get_inner_html(page, "verdict") == "No promise was violated"
    assert "sat-1 → gs-0" in get_inner_html(page, "bottlenecks")
    assert ">weather</option>" in get_inner_html(page, "tenant")
    assert "<td>sat-2</td><td>kill</td>" in get_inner_html(page, "faults")
    assert ("Positions are unknown" in page) != has_positions


@pytest.mark.parametrize("sample_s", [1, 4, 24])
def test_link_rate_does_not_depend_on_the_sampling_period(tmp_path: Path, sample_s: int) -> None:
    output = tmp_path / "run"
    scenario = write_scenario(tmp_path, "23,sat-0,imaging,1000,\n", settings="duration_s = 24")
    run_crossflow("simulate", scenario, "--output", output)
    rows = [
        f"{start_s},{start_s + sample_s},sat-1,gs-0,{sample_s * 1_000_000},{sample_s * 2_000_000}\n"
        for start_s in range(0, 24, sample_s)
    ]
    (output / "link_traffic.csv").write_text(LINK_TRAFFIC_HEADER + "".join(rows))
    run_crossflow("report", output)
    assert "<td>8 Mbit/s</td><td>50%</td>" in load_report((output / "report.html").as_uri())


def test_violated_promise_is_shown(tmp_path: Path) -> None:
    page = load_simulated_report(write_scenario(tmp_path, TRANSFERS, "0,sat-0,isolate,999\n"), exit_code=1)
    assert get_inner_html(page, "verdict") == "A promise was violated"
    [statement] = re.findall(r">Violated</span></td><td>([^<]*)", get_inner_html(page, "promises"))
    assert "must_drain" in statement
    assert get_inner_html(page, "violations").count("<li>") == 1


def test_live_page_is_drawn_and_refreshed(tmp_path: Path) -> None:
    arguments = ["--keep-running", "--warm-up", "0"]
    with start_emulation(REPOSITORY / "scenarios/minimal", tmp_path / "run", *arguments) as process:
        url = read_until(process, "Live report: http://127.0.0.1:").split()[-1]
        read_until(process, " send --socket ")
        page = load_report(url, "--virtual-time-budget=7000")  # Two refresh intervals.
    assert get_inner_html(page, "title") == "Crossflow: minimal"
    assert get_inner_html(page, "verdict") == "No violation so far"
    assert "Live updates have ended" not in page


@pytest.mark.parametrize(
    "name, contents",
    [
        ("summary.json", None),
        ("summary.json", "{"),
        ("summary.json", "[]"),
        ("summary.json", '{"end_s": 1, "duration_s": 1, "is_finished": true, "scale": 1}'),
        ("summary.json", '{"end_s": 1, "duration_s": 1, "is_finished": true, "scale": 1, "format_version": 2}'),
        ("shares.csv", None),
        ("deliveries.csv", "size_bytes,start_s\nlarge,0\n"),
        ("link_traffic.csv", LINK_TRAFFIC_HEADER + "0,1,absent,sat-0,1,1\n"),
    ],
)
def test_invalid_record_exits_with_2_and_names_the_file(tmp_path: Path, name: str, contents: str | None) -> None:
    output = tmp_path / "run"
    run_crossflow("simulate", write_scenario(tmp_path, "0,sat-0,imaging,1000,\n"), "--output", output)
    (output / name).unlink()
    if contents is not None:
        (output / name).write_text(contents)
    assert name in run_crossflow("report", output, exit_code=2).stderr
    assert not (output / "report.html").exists()
