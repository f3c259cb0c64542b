"""The offline report page, in headless Chromium."""

import json
from pathlib import Path

import pytest

from browser import MARKUP, Browser
from emulation import NODES, read_summary, read_table, write_scenario
from local_fleet import run_crossflow

TRANSFERS = "0,sat-0,imaging,20000000,\n1,sat-1,weather,300000,\n"
OVERLOAD = "0,sat-0,imaging,4000000000,\n0,sat-1,weather,2000000000,\n0,sat-2,weather,900000000,\n"
LINK_TRAFFIC_HEADER = "start_s,end_s,node,peer,sent_bytes,link_bytes\n"


def simulate(scenario: Path, *arguments: str, name: str = "run", exit_code: int = 0) -> Path:
    output = scenario.parent / name
    run_crossflow("simulate", scenario, "--no-payload", "--output", output, *arguments, exit_code=exit_code)
    return output


def load_report(browser: Browser, output: Path, *arguments: str | Path) -> None:
    run_crossflow("report", output, *arguments)
    browser.load_page((output / "report.html").rename(output.parent / "moved.html").as_uri())


def test_script_error_and_overflow_are_detected(tmp_path: Path, browser: Browser) -> None:
    (tmp_path / "page.html").write_text('<p style="width: 2000px">text</p><script>undefinedFunction()</script>')
    browser.driver.get((tmp_path / "page.html").as_uri())
    [message] = browser.take_script_errors()
    assert "undefinedFunction" in message
    assert len(browser.list_overflowing_elements()) == 1


@pytest.mark.parametrize("has_positions", [True, False])
def test_page_shows_the_run_on_every_display(tmp_path: Path, browser: Browser, has_positions: bool) -> None:
    name = MARKUP + "{script}" + "x" * 200
    scenario = write_scenario(tmp_path, TRANSFERS, "2,sat-2,kill,1\n", f"duration_s = 10\nname = {json.dumps(name)}")
    if has_positions:
        positions = "time_s,node,latitude_deg,longitude_deg\n0,sat-1,9,179\n0,sat-2,9,9\n0,gs-0,0,-179"
        (scenario / "positions.csv").write_text(positions)
    load_report(browser, simulate(scenario))
    assert browser.get_text("title") == name
    assert browser.run_script("return document.images.length") == 0
    assert browser.get_text("verdict") == "No promise was violated"
    assert ("Positions are unknown" in browser.get_text("mesh-note")) != has_positions
    assert browser.read_table("faults") == [{"Node": "sat-2", "Action": "Kill", "Start": "2 s", "Duration": "1 s"}]
    assert browser.count_pixels("goodput", "--bad") > 0 and browser.count_pixels("mesh", "--bad") > 0
    station_state = browser.read_table("stations")[0]["State"]
    browser.check_other_displays(["sat-1 → gs-0", station_state, "over 85%", "Max-flow bound", "Kill", "weather"])


@pytest.mark.parametrize("sample_s", [1, 4, 24])
def test_link_rate_does_not_depend_on_the_sampling_period(tmp_path: Path, browser: Browser, sample_s: int) -> None:
    output = simulate(write_scenario(tmp_path, "23,sat-0,imaging,1000,\n", settings="duration_s = 24"))
    rows = [
        f"{start_s},{start_s + sample_s},sat-1,gs-0,{sample_s * 1_000_000},{sample_s * 2_000_000}\n"
        for start_s in range(0, 24, sample_s)
    ]
    (output / "link_traffic.csv").write_text(LINK_TRAFFIC_HEADER + "".join(rows))
    load_report(browser, output)
    assert browser.read_table("links") == [{"Fullest links": "sat-1 → gs-0", "Rate": "8 Mbit/s", "Used": "50%"}]
    states = {row["Station"]: row["State"] for row in browser.read_table("stations")}
    assert states == {"gs-0": "Receiving", "gs-1": "No contact"}
    assert browser.count_pixels("goodput", "--bad") == browser.count_pixels("mesh", "--bad") == 0


@pytest.mark.parametrize("transfers, state", [(OVERLOAD, "Backhaul full"), ("19,sat-0,imaging,1000,\n", "Idle")])
def test_station_table_names_the_bottleneck(tmp_path: Path, browser: Browser, transfers: str, state: str) -> None:
    settings = "duration_s = 20\ndrain_s = 0\nmust_drain = false\nbackhaul_rate_mbps = 2"
    load_report(browser, simulate(write_scenario(tmp_path, transfers, settings=settings)))
    assert {row["Station"]: row["State"] for row in browser.read_table("stations")} == {"gs-0": state, "gs-1": state}


def test_unfair_baseline_is_explained_and_compared_at_full_scale(tmp_path: Path, browser: Browser) -> None:
    scenario = write_scenario(tmp_path, OVERLOAD, settings="duration_s = 70\ndrain_s = 0\nmust_drain = false")
    output = simulate(scenario, "--routing", "ecmp", "--scale", "0.1", name="ecmp")
    other_output = simulate(scenario, "--scale", "0.2", name="bargaining")
    assert "absent/summary.json" in run_crossflow("report", output, "--compare", "absent", exit_code=2).stderr
    load_report(browser, output, "--compare", other_output)
    assert browser.get_text("verdict") == "Share below 80%, not enforced"
    assert "Below 80%, not enforced" in browser.get_text("promises")

    summary = read_summary(output)
    tenant, start_s = summary["min_share_tenant"], summary["min_share_start_s"]
    ratio, window = f"{round(100 * summary['min_share_ratio'], 1):g}%", f"{start_s}–{start_s + 60} s"
    assert f"{tenant}, {window}" in browser.get_text("figures")
    assert f"Lowest share: {tenant}, {ratio}, {window}" in browser.get_text("goodput-legend")
    worst, best = browser.read_table("tenants")
    assert (worst["Tenant"], worst["Lowest share"].split()[0], worst["In window"]) == (tenant, ratio, window)
    assert float(best["Lowest share"].split("%")[0]) > 100

    def read_bounds() -> tuple[str, str]:
        [row] = [row for row in browser.read_table("comparison") if row["Measure"] == "Max-flow bound"]
        return row["This run"], row["Other run"]

    assert "“bargaining”, which differs in: routing bargaining" in browser.get_text("comparison-note")
    assert read_bounds() == ("38 Mbit/s", "38 Mbit/s")  # Two downlinks of 20 Mbit/s, with 5% loss.

    browser.fill_field("#tenant", "weather")
    assert browser.get_text("backlog-note").endswith("GB, 2 unreleased files")
    assert [row["Satellite"] for row in browser.read_table("satellites")] == ["sat-1", "sat-2"]
    classes = [(row["Class"].split()[0], row["Released"], row["p99"]) for row in browser.read_table("classes")]
    assert classes == [("Medium", "0", "> 70 s"), ("Large", "0", "> 70 s")]

    browser.fill_field("#units", "scaled")
    assert read_bounds() == ("3.8 Mbit/s", "7.6 Mbit/s")
    browser.check_other_displays(["Other run", "Delivery for weather", "Large (none released)"])


def test_violations_are_shown_beyond_those_of_the_summary(tmp_path: Path, browser: Browser) -> None:
    transfers, settings = "0,sat-0,imaging,1000,\n" * 120, "duration_s = 5\ndrain_s = 0"
    load_report(browser, simulate(write_scenario(tmp_path, transfers, "0,sat-0,isolate,999\n", settings), exit_code=1))
    assert browser.get_text("verdict") == "Failed: 120 violations"
    assert "(must_drain)\nViolated 120 times" in browser.get_text("promises")
    assert len(read_summary(tmp_path / "run")["violations"]) == 100
    assert "10 of 120 violations shown" in browser.get_text("violations")
    browser.click_button("violations", "Show all")
    assert len({row["Violation"] for row in browser.read_table("violations")}) == 120


def test_tables_can_show_all_rows(tmp_path: Path, browser: Browser) -> None:
    names = [f"far-{index}" for index in range(30)]
    transfers = "".join(f"0,{name},imaging,1000,\n" for name in names * 15)
    faults = "".join(f"{index / 200},gs-1,isolate,0.001\n" for index in range(600))
    scenario = write_scenario(tmp_path, transfers, faults, "duration_s = 5\ndrain_s = 0\nmust_drain = false")
    (scenario / "nodes.csv").write_text(NODES + "".join(f"{name},satellite,a\n" for name in names))
    load_report(browser, simulate(scenario))
    browser.click_button("slowest-files", "Show 200 more")
    assert len(browser.read_table("slowest-files")) == 210
    for table_id, row_count in ("slowest-files", 450), ("satellites", 30), ("delays", 30), ("faults", 600):
        browser.click_button(table_id, "Show all")
        assert len(browser.read_table(table_id)) == row_count


@pytest.mark.parametrize(
    "faults, setting, expected_delays",
    [
        ("", "", []),
        ("", "spool_bytes = 100000000", [("sat-0", "Full spool")]),
        ("5,sat-0,isolate,10\n", "", [("sat-0", "No path")]),
        ("5,sat-0,kill,10\n", "", [("sat-0", "Satellite down")]),
        ("5,ground-0,kill,11\n5,ground-1,kill,11\n", "", [("sat-0", "Ground down")]),
        ("", "store_rate_mbps = 4", [("ground-0", "Slow store"), ("ground-1", "Slow store")]),
    ],
)
def test_cause_of_delay_is_named(
    tmp_path: Path, browser: Browser, faults: str, setting: str, expected_delays: list[tuple[str, str]]
) -> None:
    settings = f"duration_s = 16\ndrain_s = 0\nmust_drain = false\n{setting}"
    transfers = "0,sat-0,imaging,80000000,\n" * 3 if "spool" in setting else "0,sat-0,imaging,2000000,\n" * 100
    load_report(browser, simulate(write_scenario(tmp_path, transfers, faults, settings)))
    rows = browser.read_table("delays")
    assert sorted((row["Node"], row["Cause"].split("\n")[0]) for row in rows) == expected_delays
    if faults:
        assert 8 <= float(rows[0]["Total time"].removesuffix(" s")) <= 12
    if "spool" in setting:
        assert "It refused 2 files" in rows[0]["Cause"] and "spool is full" in rows[0]["Cause"]
        assert browser.get_text("backlog-note").endswith("MB, 1 unreleased file, and 2 refused files")
        assert float(browser.read_table("satellites")[0]["Backlog"].removesuffix(" MB")) < 80
    browser.check_other_displays([cause for _, cause in expected_delays])


@pytest.mark.parametrize("size_bytes", [950_000, 2_000_000])
def test_oversized_file_is_no_full_spool(tmp_path: Path, browser: Browser, size_bytes: int) -> None:
    settings = "duration_s = 2\ndrain_s = 0\nmust_drain = false\nspool_bytes = 1000000"
    load_report(browser, simulate(write_scenario(tmp_path, f"0,sat-0,imaging,{size_bytes},\n", settings=settings)))
    [row] = browser.read_table("delays")
    assert row["Cause"].startswith("File rejected\nIt refused 1 file: a file exceeds the spool's capacity")


def test_file_for_a_dead_satellite_is_no_backlog(tmp_path: Path, browser: Browser) -> None:
    settings = "duration_s = 5\ndrain_s = 0\nmust_drain = false"
    load_report(browser, simulate(write_scenario(tmp_path, "2,sat-0,imaging,7000000,", "1,sat-0,kill,99", settings)))
    assert "7 MB" not in browser.get_text("backlog-note")


def test_comparison_names_different_protocol_options(tmp_path: Path, browser: Browser) -> None:
    scenario = write_scenario(tmp_path, TRANSFERS)
    options = ["--generation-size 32", "--path-count 2", "--round-period-ms 500"]
    other_output = simulate(scenario, *" ".join(options).split(), name="other")
    load_report(browser, simulate(scenario), "--compare", other_output)
    assert " · ".join(options) in browser.get_text("comparison-note")


def test_dead_satellite_sends_nothing(tmp_path: Path, browser: Browser) -> None:
    settings = "duration_s = 30\ndrain_s = 0\nmust_drain = false"
    output = simulate(write_scenario(tmp_path, OVERLOAD, "9.5,sat-1,kill,11\n", settings))
    rows = [row for row in read_table(output, "link_traffic.csv") if "sat-1" in (row["node"], row["peer"])]
    assert [row for row in rows if float(row["end_s"]) > 9.5 and float(row["start_s"]) < 20.5] == []
    load_report(browser, output)
    for frame_index, is_alive in (1, True), (2, False), (3, False), (4, True):
        browser.run_script("selectFrame(arguments[0])", frame_index)
        assert ("sat-1" in browser.get_text("links")) == is_alive
        assert ("gs-0\tNo contact" in browser.get_text("stations")) != is_alive


@pytest.mark.parametrize(
    "name, contents",
    [
        ("summary.json", None),
        ("summary.json", "{"),
        ("summary.json", "[]"),
        ("summary.json", '{"end_s": 1, "duration_s": 1, "is_finished": true, "scale": 1}'),
        ("summary.json", '{"end_s": 1, "duration_s": 1, "is_finished": true, "scale": 1, "format_version": 2}'),
        ("summary.json", '{"end_s": 1e30, "duration_s": 1, "is_finished": true, "scale": 1, "format_version": 1}'),
        ("shares.csv", None),
        ("deliveries.csv", "file_id,node,tenant,size_bytes,start_s\nrow-0,sat-0,imaging,large,0\n"),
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
