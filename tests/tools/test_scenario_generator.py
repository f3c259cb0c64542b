"""Tests of `crossflow scenario generate`."""

import csv
import json
import math
import os
import subprocess
import threading
from collections import defaultdict
from pathlib import Path

import pytest
from sgp4.api import WGS72, Satrec
from sgp4.exporter import export_tle

BINARY = Path(__file__).parents[2] / "build/release/crossflow"
OMM_HEADER = (
    "OBJECT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,EPHEMERIS_TYPE,"
    "CLASSIFICATION_TYPE,NORAD_CAT_ID,ELEMENT_SET_NO,REV_AT_EPOCH,BSTAR,MEAN_MOTION_DOT,MEAN_MOTION_DDOT\n"
)
OMM_ROWS = "".join(
    f"2000-001A,2000-01-01T12:00:00,13,0.0001,80,0,0,{30 * index},0,U,{index + 1},1,1,0,0,0\n" for index in range(12)
)
OMM_RECORDS = list(csv.DictReader((OMM_HEADER + OMM_ROWS).splitlines()))


def format_records(record_format, field_format):
    fields = ("".join(field_format.format(*field) for field in record.items()) for record in OMM_RECORDS)
    return "".join(map(record_format.format, fields))


def make_tle_text():
    """Returns the satellites of OMM_ROWS in the three-line format."""
    lines = []
    for index in range(12):
        satellite = Satrec()
        satellite.sgp4init(WGS72, "i", index + 1, 18263.5, 0, 0, 0, 0.0001, 0, math.radians(80),
                           math.radians(30 * index), 13 * 2 * math.pi / 1440, 0)
        satellite.classification, satellite.intldesg = "U", "00001A"
        satellite.ephtype, satellite.elnum, satellite.revnum = 0, 1, 1
        lines += [f"TEST-{index}", *export_tle(satellite)]
    return "\n".join(lines) + "\n"


def run_generator(output_directory, *arguments):
    command = [BINARY, "scenario", "generate", "--output", output_directory, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def generate_tables(output_directory, *arguments):
    result = run_generator(output_directory, *arguments)
    assert result.returncode == 0, result.stderr
    return {path.stem: list(csv.DictReader(path.read_text().splitlines())) for path in output_directory.glob("*.csv")}


def write_stations(path, coordinates):
    feature = {"geometry": {"type": "Point", "coordinates": coordinates}, "properties": {"name": "=Nörth/Site"}}
    path.write_text(json.dumps({"type": "FeatureCollection", "features": [feature]}))
    return path


def test_terminals_are_in_one_link_at_a_time_and_more_stations_change_only_downlinks(tmp_path):
    arguments = ["--walker", "70:120/8/1", "--duration", 900, "--random-stations"]
    base = generate_tables(tmp_path / "base", *arguments, 5)
    extended = generate_tables(tmp_path / "extended", *arguments, 15)
    busy_until = defaultdict(float)
    for link in extended["links"]:
        for terminal in ((link["node_a"], link["terminal_a"]), (link["node_b"], link["terminal_b"])):
            assert float(link["start_s"]) >= busy_until[terminal]
            busy_until[terminal] = float(link["planned_end_s"])
    crosslinks = [[link for link in tables["links"] if link["terminal_a"] != "4"] for tables in (base, extended)]
    assert len(crosslinks[0]) > 500 and crosslinks[0] == crosslinks[1]
    assert base["transfers"] == extended["transfers"]
    assert len(extended["links"]) > len(base["links"])
    assert {node["domain"] for node in base["nodes"]} == {"domain-00", "domain-01", ""}


def test_domains_of_long_planes_keep_most_crosslinks_inside(tmp_path):
    tables = generate_tables(tmp_path / "fleet", "--walker", "70:600/10/1", "--duration", 60, "--random-stations", 2)
    domains = {node["node"]: node["domain"] for node in tables["nodes"] if node["domain"]}
    crosslinks = [(link["node_a"], link["node_b"]) for link in tables["links"] if link["node_b"] in domains]
    assert len(set(domains.values())) == 10
    assert sum(domains[first] == domains[second] for first, second in crosslinks) > 0.75 * len(crosslinks)


def test_station_sees_the_satellite_that_sidereal_time_puts_overhead(tmp_path):
    # At J2000 the Greenwich sidereal angle is 280.46 degrees, so the equinox is over 79.54 degrees east.
    (tmp_path / "orbits").write_text(make_tle_text())
    stations = write_stations(tmp_path / "stations", [79.54, 0])
    tables = generate_tables(
        tmp_path / "output", "--orbits", tmp_path / "orbits", "--stations", stations, "--min-elevation-deg", 60,
        "--failure-fraction", 0,
    )
    position = next(row for row in tables["positions"] if row["node"] == "sat-00001")
    assert float(position["longitude_deg"]) == pytest.approx(79.54, abs=0.2)
    downlinks = [link for link in tables["links"] if link["node_b"] == "gs-north-site"]
    assert [(link["node_a"], float(link["start_s"])) for link in downlinks] == [("sat-00001", 0)]
    assert float(downlinks[0]["delay_ms"]) == pytest.approx(4.4, abs=0.2)


@pytest.mark.parametrize("contents", [
    make_tle_text().encode(),
    make_tle_text().replace("\n", "\r\n\r\n").encode("utf-16"),
    ("Fleet;;\n" + (OMM_HEADER.lower() + ",,\n" + OMM_ROWS).replace(",", ";")).encode("utf-8-sig"),
    json.dumps(OMM_RECORDS).encode(),
    (OMM_HEADER.replace("_", " ") + OMM_ROWS).replace(",", ";").replace(".", ",").encode(),
    (OMM_HEADER + OMM_ROWS.replace("T12:00:00", "T14:00:00+02:00").replace(",1,1,0,", ".0,1.0,1.0,0,")).encode(),
    format_records("CCSDS_OMM_VERS = 2.0\r\nCOMMENT a = b\r\nREF_FRAME = TEME\r\n{}", "{} = {} [unit]\r\n").encode(),
    f'<ndm xmlns="urn:ccsds">{format_records("<segment>{}</segment>", "<{0}>{1}</{0}>")}</ndm>'.encode(),
    (OMM_HEADER + OMM_ROWS.replace("2000-01-01", "2000-001")).encode(),
], ids=[
    "tle", "windows_tle", "spreadsheet_omm", "json_omm", "decimal_comma", "time_zone_and_zero_fractions", "kvn", "xml",
    "day_of_year",
])
def test_each_encoding_of_the_orbits_gives_the_same_scenario(tmp_path, contents):
    (tmp_path / "clean").write_text(OMM_HEADER + OMM_ROWS)
    (tmp_path / "variant").write_bytes(contents)
    expected = generate_tables(tmp_path / "expected", "--orbits", tmp_path / "clean", "--random-stations", 9)
    assert generate_tables(tmp_path / "actual", "--orbits", tmp_path / "variant", "--random-stations", 9) == expected


@pytest.mark.parametrize("orbits, coordinates, expected_message", [
    (make_tle_text().replace(" 80.0000", " 81.0000", 1), [0, 0], "line 2: TLE line gives its checksum"),
    (make_tle_text().rsplit("\n", 2)[0], [0, 0], "line 35: expected a TLE line 1 followed by its line 2"),
    (OMM_HEADER.replace("BSTAR", "DRAG") + OMM_ROWS, [0, 0], "the field 'BSTAR' is missing"),
    ("", [0, 0], "no TLE and no OMM record"),
    (make_tle_text(), [10, 140], "feature 1: invalid GeoJSON: the coordinates are [10.0, 140.0]"),
    (OMM_HEADER + OMM_ROWS.replace(",13,", ",NaN,", 1), [0, 0], "record 1: MEAN_MOTION is 'NaN', expected a number"),
    (json.dumps(OMM_RECORDS[0] | {"REF_FRAME": "EME2000"}), [0, 0], "REF_FRAME is 'EME2000', but SGP4 needs TEME"),
    (json.dumps(OMM_RECORDS[0] | {"MEAN_ELEMENT_THEORY": "DSST"}), [0, 0], "MEAN_ELEMENT_THEORY is 'DSST'"),
    (json.dumps([record | {"NORAD_CAT_ID": 7} for record in OMM_RECORDS]), [0, 0], "have the catalog number 7"),
], ids=["checksum", "truncated", "missing_field", "empty", "swapped_coordinates", "nan", "frame", "theory", "number"])
def test_bad_input_names_the_cause_and_writes_nothing(tmp_path, orbits, coordinates, expected_message):
    (tmp_path / "orbits").write_text(orbits)
    stations = write_stations(tmp_path / "stations", coordinates)
    result = run_generator(tmp_path / "output", "--orbits", tmp_path / "orbits", "--stations", stations)
    assert result.returncode == 2
    assert expected_message in result.stderr
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("elements, expected_warning", [
    ({"EPOCH": "1999-12-22T00:00:00", "MEAN_MOTION": 16.3, "BSTAR": 0.002}, "sat-00099 is omitted"),
    ({"EPOCH": "1999-12-02T00:00:00", "MEAN_MOTION": 15.9, "BSTAR": 0.04}, "sat-00099 is omitted"),
    ({"EPOCH": "1999-12-31T00:00:00", "NORAD_CAT_ID": 2}, "sat-00002 has several element sets"),
], ids=["decayed", "diverged", "superseded"])
def test_unusable_element_set_is_reported_and_the_others_apply(tmp_path, elements, expected_warning):
    (tmp_path / "orbits").write_text(json.dumps([*OMM_RECORDS, OMM_RECORDS[0] | {"NORAD_CAT_ID": 99} | elements]))
    result = run_generator(tmp_path / "output", "--orbits", tmp_path / "orbits", "--random-stations", 1)
    assert result.returncode == 0 and expected_warning in result.stderr and result.stderr.count("\n") == 1
    assert "12 satellites" in result.stdout


@pytest.mark.parametrize("contents", [
    "name,lat,lon\nNorth,70.5,20.25\nSouth,-50.5,-70.25\n",
    "\ufeffSites;;\r\n\r\nLongitude (deg);Site Name;LATITUDE\r\n20,25;North;70,5\r\n;;\r\n"
    "\N{MINUS SIGN}70,25;South;-50,5\r\n",
    json.dumps([{"name": "North", "lat": 70.5, "lng": 20.25}, {"name": "South", "lat": -50.5, "lng": -70.25}]),
], ids=["csv", "spreadsheet", "json"])
def test_station_table_gives_names_and_positions(tmp_path, contents):
    (tmp_path / "stations").write_text(contents)
    tables = generate_tables(tmp_path / "output", "--walker", "70:6/3/1", "--stations", tmp_path / "stations")
    positions = [list(row.values())[1:] for row in tables["positions"] if row["node"].startswith("gs-")]
    assert positions == [["gs-north", "70.5", "20.25"], ["gs-south", "-50.5", "-70.25"]]


@pytest.mark.parametrize("contents, expected_message", [
    ("name,x,y\nNorth,1,2\n", "a table with the columns name, latitude and longitude"),
    ("name,lat,lon\nNorth,70,5,20,25\n", "station 1: the row has more cells than the header"),
    ("name,lat,lon\nNorth,1,2\nSouth,50 S,2\n", "station 2: lat is '50 S', expected decimal degrees"),
    ("name,lat,lon\nNorth,1,2\nTotal,1,2\n", "station 2: the row 'total' is a spreadsheet's summary"),
    ("name,lat\nNorth,1\n", "there are 0 longitude fields"),
    ("[1]", "station 1: expected an object"),
])
def test_bad_station_table_names_the_cause(tmp_path, contents, expected_message):
    (tmp_path / "stations").write_text(contents)
    result = run_generator(tmp_path / "output", "--walker", "70:6/3/1", "--stations", tmp_path / "stations")
    assert result.returncode == 2 and expected_message in result.stderr


@pytest.mark.parametrize("name", ["links.csv", "scenario.toml"])
def test_file_created_during_generation_is_not_replaced(tmp_path: Path, name: str) -> None:
    orbits_path, output_directory = tmp_path / "orbits.csv", tmp_path / "output"
    os.mkfifo(orbits_path)

    def write_orbits() -> None:
        with orbits_path.open("w") as orbits:  # Blocks until the generator has checked its output directory.
            output_directory.mkdir()
            (output_directory / name).write_text("concurrent")
            orbits.write(OMM_HEADER + OMM_ROWS)

    threading.Thread(target=write_orbits, daemon=True).start()
    result = run_generator(output_directory, "--orbits", orbits_path, "--random-stations", 2)
    assert result.returncode == 2 and "File exists" in result.stderr
    assert (output_directory / name).read_text() == "concurrent"


@pytest.mark.parametrize("old_text, new_text, exit_code", [(" ", "\u00a0", 0), ("\n", '"\n"', 0), ("\n", "\n> ", 2)])
def test_reformatted_element_set_is_read_or_refused(tmp_path, old_text, new_text, exit_code):
    first_half, separator, second_half = make_tle_text().partition("TEST-6")
    (tmp_path / "orbits.tle").write_text(first_half + separator + second_half.replace(old_text, new_text))
    result = run_generator(tmp_path / "scenario", "--orbits", tmp_path / "orbits.tle", "--random-stations", 30)
    assert result.returncode == exit_code, result.stderr
    if exit_code == 0:
        assert (tmp_path / "scenario/nodes.csv").read_text().count(",satellite") == 12
    else:
        assert "line 20" in result.stderr
