"""The report page that `crossflow emulate` serves, in headless Chromium."""

import os
import signal
from pathlib import Path

import pytest

from browser import MARKUP, Browser, get_http_status
from emulation import find_node_processes, read_summary, read_table, read_until, start_emulation
from emulation import wait_for_exit, write_scenario
from local_fleet import run_crossflow, wait_until

SELECT_FIRST_FRAME = """const slider = document.getElementById('frame');
slider.value = 0;
slider.dispatchEvent(new Event('input'));"""
GET_DOWNLINK_BYTES = "return sumValues(currentRun.mesh.frames.flatMap((frame) => frame.stations), (row) => row[1])"
# The server does this only after 180 s.
DOUBLE_FRAME_LENGTH = """const fetchOriginal = fetch;
window.fetch = async (url) => {
  const run = await (await fetchOriginal(url)).json();
  return Response.json({ ...run, mesh: { ...run.mesh, frame_s: 2 * run.mesh.frame_s } });
};"""


def wait_for_run_time(browser: Browser, time_s: float) -> None:
    wait_until(lambda: float(browser.get_text("setup").split()[-2]) > time_s)


def block_refreshes(browser: Browser, is_blocked: bool) -> None:
    browser.driver.execute_cdp_cmd("Network.enable", {})
    browser.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/data.json"] if is_blocked else []})


def test_page_shows_a_late_user_file_and_the_interruption(tmp_path: Path, browser: Browser) -> None:
    output, name = tmp_path / "run", "=" + MARKUP.replace("/", "")
    scenario = write_scenario(tmp_path, "", settings="duration_s = 1\ndrain_s = 0")
    with start_emulation(scenario, output, "--keep-running", "--warm-up", "0") as process:
        url = read_until(process, "Live report: http://127.0.0.1:").split()[-1]
        assert get_http_status(url, headers={"Host": "rebound.example"}) == 403
        browser.load_page(url)
        assert browser.get_text("verdict") == "Running: no violation so far"
        block_refreshes(browser, True)
        browser.wait_for_text("verdict", "No connection: verdict unknown")
        block_refreshes(browser, False)
        wait_for_run_time(browser, 1)

        client_options = ["--socket", str(output / "nodes/sat-0/api.sock"), "--tenant", "weather", "--name", name]
        run_crossflow("send", *client_options, "--wait", "-", input="x" * 4_000_000)
        browser.wait_for_text("user-files", "Acknowledged")
        assert browser.get_text("verdict") == "Running: no violation so far"
        wait_until(lambda: browser.run_script(GET_DOWNLINK_BYTES) > 4_000_000)
        process.send_signal(signal.SIGINT)
        wait_for_exit(process)
    browser.wait_for_text("verdict", "Stopped at")

    run_crossflow("report", output)
    browser.load_page((output / "report.html").as_uri())
    [row] = browser.read_table("user-files")
    assert (row["File"], row["Satellite"], row["Actual size"]) == (name, "sat-0", "4 MB")
    assert "Data decoded\n4 MB" in browser.get_text("figures")
    [row] = browser.read_table("tenants")
    assert (row["Tenant"], row["Files released"], row["Backlog"]) == ("weather", "1 of 1", "0 B")
    [file] = read_table(output, "user_files.csv")
    expected_mbps = 32 / (float(file["finished_s"]) - float(file["start_s"]))
    assert float(row["Your files"].removesuffix(" Mbit/s")) == pytest.approx(expected_mbps, rel=0.02)
    assert not row["Goodput"].startswith("0")


def test_page_shows_the_final_verdict_of_a_failed_run(tmp_path: Path, browser: Browser) -> None:
    scenario = write_scenario(tmp_path, "0,sat-0,imaging,1000,\n", "0,sat-0,isolate,999\n")
    with start_emulation(scenario, tmp_path / "run", "--warm-up", "0") as process:
        browser.load_page(read_until(process, "Live report: ").split()[-1])
        wait_for_run_time(browser, 0)
        assert browser.get_text("verdict") == "Running: no violation so far"
        (tmp_path / "run/store/unknown/file").mkdir(parents=True)  # Only the scan after the run finds it.
        process.send_signal(signal.SIGINT)
        wait_for_exit(process, exit_code=1)
    browser.wait_for_text("verdict", "Failed: 1 violation")


def test_end_is_announced_after_an_earlier_violation(tmp_path: Path, browser: Browser) -> None:
    scenario = write_scenario(tmp_path, "0,sat-0,imaging,1000,\n", "0,sat-0,isolate,999\n")
    with start_emulation(scenario, tmp_path / "run", "--warm-up", "0") as process:
        browser.load_page(read_until(process, "Live report: ").split()[-1])
        (tmp_path / "run/store/weather/unknown").mkdir()
        browser.wait_for_text("verdict", "Running: 1 violation so far")
        assert "has ended" not in browser.get_text("warnings")
        process.send_signal(signal.SIGINT)
        assert "FAILED: 1 violation" in wait_for_exit(process, exit_code=1)
    browser.wait_for_text("verdict", "Failed: 1 violation")
    browser.check_other_displays(["The run has ended at"])


def test_crash_is_announced_at_once(tmp_path: Path, browser: Browser) -> None:
    output = tmp_path / "run"
    with start_emulation(write_scenario(tmp_path, ""), output, "--keep-running", "--warm-up", "0") as process:
        browser.load_page(read_until(process, "Live report: ").split()[-1])
        wait_for_run_time(browser, 1)
        os.kill(find_node_processes(output)["sat-1"], signal.SIGKILL)
        assert "signal 9" in read_until(process, "Warning: node sat-1 exited")
        browser.wait_for_text("warnings", "node sat-1 exited by itself")
        browser.wait_for_text("verdict", "Running: no violation so far · 1 crash")
        assert [(row["Node"], row["Action"]) for row in browser.read_table("faults")] == [("sat-1", "Crash")]
        [crash] = read_table(output, "crashes.csv")
        start_s, end_s = float(crash["at_s"]), float(crash["at_s"]) + float(crash["duration_s"])
        wait_for_run_time(browser, end_s + 3)
        process.send_signal(signal.SIGINT)
        wait_for_exit(process)
    rows = [row for row in read_table(output, "link_traffic.csv") if row["node"] == "sat-1"]
    assert rows and all(float(row["end_s"]) < start_s + 0.01 or float(row["start_s"]) > end_s - 0.01 for row in rows)
    browser.wait_for_text("verdict", "Stopped at")
    browser.check_other_displays(["1 crash", "node sat-1 exited by itself"])


def test_user_file_causes_no_violation_in_a_scored_run(tmp_path: Path, browser: Browser) -> None:
    """The user's file takes a third of the downlinks, and the spool space of the scenario's second file."""
    transfers, output = "0,sat-1,imaging,400000000,\n30,sat-0,imaging,400000000,\n", tmp_path / "run"
    scenario = write_scenario(tmp_path, transfers, settings="duration_s = 62\nspool_bytes = 500000000")
    with (tmp_path / "scene").open("wb") as file:
        file.truncate(14_000_000)
    with start_emulation(scenario, output, "--keep-running", "--scale", "0.1") as process:
        browser.load_page(read_until(process, "Live report: ").split()[-1])
        run_crossflow("send", "--socket", output / "nodes/sat-0/api.sock", "--tenant", "weather", tmp_path / "scene")
        wait_for_run_time(browser, 63)
        assert browser.get_text("verdict") == "Running: no violation so far"
        process.send_signal(signal.SIGINT)
        assert "not checked" not in wait_for_exit(process)
    summary = read_summary(output)
    assert summary["passed"] and summary["promises"][3]["checked_count"] > 0
    browser.wait_for_text("verdict", "Stopped at")
    browser.check_other_displays(["Your files", "Full spool"])


def test_choices_survive_merged_frames_and_an_aborted_run(tmp_path: Path, browser: Browser) -> None:
    with start_emulation(write_scenario(tmp_path, ""), tmp_path / "run", "--keep-running", "--warm-up", "0") as process:
        browser.load_page(read_until(process, "Live report: ").split()[-1])
        browser.click_button("backlog-legend", "Backlog")
        browser.run_script(SELECT_FIRST_FRAME)
        wait_for_run_time(browser, 5)
        browser.run_script(DOUBLE_FRAME_LENGTH)
        wait_until(lambda: browser.run_script("return currentRun.mesh.frame_s") > 5)
        (tmp_path / "loop").symlink_to("decode.log")
        (tmp_path / "loop").rename(next(tmp_path.glob("run/nodes/*/decode.log")))
        wait_for_exit(process, exit_code=2)
    browser.wait_for_text("verdict", "Aborted by an error")
    assert "decode.log" in browser.get_text("warnings")
    assert browser.get_text("frame-time") == "0–5 s"
    assert not browser.run_script("return Chart.getChart('backlog').isDatasetVisible(0)")
