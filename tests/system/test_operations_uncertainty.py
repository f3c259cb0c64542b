"""The operations page states only what the ground node knows, in headless Chromium."""

from pathlib import Path

import pytest

from browser import Browser
from operations_page import serve_ground_api, serve_page
from synthetic_fleet import make_fleet_responses

TRANSFER = {"node": "sat-0001", "tenant": "imaging", "file_id": "order", "name": "order", "state": "queued",
            "accepted_time": "2027-01-01T00:00:00Z"}


def test_search_finds_an_unlisted_duplicate_id_and_names_unreached_satellites(tmp_path: Path, browser: Browser) -> None:
    responses = make_fleet_responses(plane_count=10, plane_size=10)
    responses["/v1/fleet/transfers"] = {"transfers": [TRANSFER], "match_count": 1, "unlisted_count": 1}
    answer = {"transfers": [TRANSFER, TRANSFER | {"tenant": "weather"}], "match_count": 2, "unlisted_count": 0}
    responses["/v1/fleet/transfers/order"] = responses["/v1/fleet/search"] = answer
    with serve_ground_api(tmp_path / "s", responses), serve_page(tmp_path / "s") as url:
        browser.load_page(url)
        browser.fill_field("#search-text", "order\n")
        browser.wait_for_text("transfers", "weather")
        assert "may be missing: sat-0005." in browser.get_text("search-note")


def test_unconfirmed_command_is_marked(tmp_path: Path, browser: Browser) -> None:
    responses = make_fleet_responses(plane_count=10, plane_size=10)
    command = {"id": "1", "node": "sat-0005", "description": "cancel imaging/order", "signer": "operator",
               "state": "waiting", "is_confirmed": False, "issue_time": "2027-01-01T00:00:00Z", "finished_time": None,
               "size_bytes": None}
    responses["/v1/fleet/commands"] = {"commands": [command]}
    with serve_ground_api(tmp_path / "s", responses), serve_page(tmp_path / "s") as url:
        browser.load_page(url)
        assert browser.read_table("commands")[0]["State"].startswith("Not confirmed")


def test_extrapolated_full_spool_is_marked_as_an_estimate(tmp_path: Path, browser: Browser) -> None:
    responses = make_fleet_responses(plane_count=10, plane_size=10)
    node = next(node for node in responses["/v1/fleet/nodes"]["nodes"] if node["name"] == "sat-0005")
    node |= {"seconds_until_full": 60, "age_s": 87}
    with serve_ground_api(tmp_path / "s", responses), serve_page(tmp_path / "s") as url:
        browser.load_page(url)
        [row] = [row for row in browser.read_table("spools") if row["Satellite"].startswith("sat-0005")]
        assert row["Refuses files"] == "possibly now\nestimated"


@pytest.mark.parametrize("components", [[], ["store"], ["store 0", "store 1"]])
def test_store_fault_is_listed_once(tmp_path: Path, browser: Browser, components: list[str]) -> None:
    responses = make_fleet_responses(plane_count=10, plane_size=10)
    node = next(node for node in responses["/v1/fleet/nodes"]["nodes"] if node.get("is_store_down"))
    node["faults"] = [{"component": component, "message": "Input/output error"} for component in components]
    with serve_ground_api(tmp_path / "s", responses), serve_page(tmp_path / "s") as url:
        browser.load_page(url)
        problems = [row["Problem"] for row in browser.read_table("problems") if "store" in row["Problem"]]
        assert problems == [f"Fault: {component}" for component in components or ["store"]]
