"""Builds SGP4 element sets from TLE files, OMM files or Walker parameters."""

import csv
import io
import json
import math
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import ParseError

from sgp4 import omm
from sgp4.api import WGS72, Satrec
from sgp4.earth_gravity import wgs72
from sgp4.io import verify_checksum

from .inputs import InputError, read_text, to_utc

SGP4_EPOCH = datetime(1949, 12, 31)
SGP4_EPOCH_JULIAN_DATE = 2433281.5
MAX_SATELLITE_COUNT = 20_000
OMM_FIELDS = (
    "NORAD_CAT_ID", "EPOCH", "MEAN_MOTION", "ECCENTRICITY", "INCLINATION", "RA_OF_ASC_NODE", "ARG_OF_PERICENTER",
    "MEAN_ANOMALY", "BSTAR", "MEAN_MOTION_DOT", "MEAN_MOTION_DDOT",
)
# `omm.initialize` requires these fields, which do not affect the orbit.
UNUSED_OMM_FIELDS = {
    "CLASSIFICATION_TYPE": "U", "OBJECT_ID": "", "EPHEMERIS_TYPE": 0, "ELEMENT_SET_NO": 0, "REV_AT_EPOCH": 0,
}

Constellation = dict[str, Any]
"""Maps each node name to its sgp4 Satrec."""


def to_sgp4_days(time: datetime) -> float:
    return (time - SGP4_EPOCH) / timedelta(days=1)


def get_epoch(satellite: Any) -> datetime:
    return SGP4_EPOCH + timedelta(days=satellite.jdsatepoch - SGP4_EPOCH_JULIAN_DATE + satellite.jdsatepochF)


def parse_tle(text: str, path: Path) -> list[Any]:
    """Accepts the two-line and three-line formats."""
    lines = [(number, line.strip()) for number, line in enumerate(text.splitlines(), 1)]
    lines = [(number, line) for number, line in lines if re.match(r"[12] [ \dA-Z][ \d]{3}\d", line)]
    satellites = []
    for (number, first), (_, second) in zip(lines[::2], [*lines[1::2], (0, "")]):
        try:
            if first[0] != "1" or second[:1] != "2":
                raise ValueError("expected a TLE line 1 followed by its line 2")
            verify_checksum(first, second)
            satellites.append(Satrec.twoline2rv(first, second))
        except ValueError as error:
            raise InputError(f"{path}, line {number}: {str(error).splitlines()[0].rstrip(':')}") from error
    return satellites


def parse_omm_records(text: str) -> Iterable[Mapping[str, object]]:
    """Accepts the XML, JSON and CSV encodings."""
    if text.startswith("<"):
        return list(omm.parse_xml(io.StringIO(text)))
    if text.startswith("["):
        return list(json.loads(text))
    lines = [line for line in text.splitlines() if line.strip(",;\t ")]
    header_index = next(index for index, line in enumerate(lines) if "MEAN_MOTION" in normalize_field_name(line))
    return csv.DictReader(lines[header_index:], delimiter=max(",;\t", key=lines[header_index].count))


def normalize_field_name(name: object) -> str:
    return re.sub(r"[ -]", "_", str(name).strip().upper())


def parse_omm_field(name: str, text: str) -> str | float:
    """Returns the value as `omm.initialize` takes it. No element reaches 1,000, so a comma is a decimal separator."""
    expected = {"EPOCH": "a time such as 2027-01-02T12:00:00", "NORAD_CAT_ID": "digits"}.get(name, "a number")
    with suppress(ValueError):
        if name == "EPOCH":
            return to_utc(datetime.fromisoformat(text)).strftime("%Y-%m-%dT%H:%M:%S.%f")
        if name == "NORAD_CAT_ID":
            return int(text.removesuffix(".0"))
        if math.isfinite(number := float(text.replace(",", "."))):
            return number
    raise ValueError(f"{name} is {text!r}, expected {expected}")


def parse_omm(text: str, path: Path) -> list[Any]:
    satellites: list[Any] = []
    try:
        for record in parse_omm_records(text.strip()):
            cells = {normalize_field_name(key): str(value).strip() for key, value in record.items()}
            fields = {name: parse_omm_field(name, cells[name]) for name in OMM_FIELDS}
            satellite = Satrec()
            omm.initialize(satellite, {**UNUSED_OMM_FIELDS, **fields})
            satellites.append(satellite)
    except KeyError as error:
        raise InputError(f"{path}, OMM record {len(satellites) + 1}: the field {error} is missing") from error
    except (ValueError, TypeError, AttributeError, ArithmeticError, RecursionError, ParseError, csv.Error) as error:
        raise InputError(f"{path}, OMM record {len(satellites) + 1}: {error}") from error
    return satellites


def read_constellation(paths: list[Path]) -> Constellation:
    """Names each satellite by its catalogue number. The newest element set of a repeated number applies."""
    satellites = []
    for path in paths:
        text = read_text(path)
        parsed = parse_omm(text, path) if "MEAN_MOTION" in normalize_field_name(text) else parse_tle(text, path)
        if not parsed:
            raise InputError(f"{path}: the file has no TLE and no OMM record in CSV, JSON or XML")
        satellites += parsed
    constellation = {f"sat-{satellite.satnum:05}": satellite for satellite in sorted(satellites, key=get_epoch)}
    if len(constellation) > MAX_SATELLITE_COUNT:
        raise InputError(f"the orbit files have {len(constellation)} satellites, the limit is {MAX_SATELLITE_COUNT}")
    return dict(sorted(constellation.items()))


def make_walker_constellation(pattern: str, altitude_km: float, is_star: bool, epoch: datetime) -> Constellation:
    """`pattern` is INCLINATION:SATELLITES/PLANES/PHASING. A star's planes span 180 degrees, a delta's 360."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?):(\d+)/(\d+)/(\d+)", pattern.replace(" ", ""))
    if not match or float(match[1]) > 180:
        raise InputError(f"--walker is '{pattern}', expected INCLINATION:SATELLITES/PLANES/PHASING, as in 70:600/20/1")
    count, plane_count, phasing = int(match[2]), int(match[3]), int(match[4])
    if not 0 < plane_count <= count <= MAX_SATELLITE_COUNT or count % plane_count != 0:
        raise InputError(
            f"--walker has {count} satellites, expected a multiple of its {plane_count} planes"
            f" from 1 to {MAX_SATELLITE_COUNT}"
        )
    radians_per_minute = 60 * math.sqrt(wgs72.mu / (wgs72.radiusearthkm + altitude_km) ** 3)
    constellation = {}
    for index in range(count):
        plane, slot = divmod(index, count // plane_count)
        anomaly = 2 * math.pi * (slot * plane_count + plane * phasing) / count
        ascending_node = (1 if is_star else 2) * math.pi * plane / plane_count
        satellite = constellation[f"sat-{index:04}"] = Satrec()
        satellite.sgp4init(
            WGS72, "i", index, to_sgp4_days(epoch), 0, 0, 0, 0, 0,
            math.radians(float(match[1])), anomaly, radians_per_minute, ascending_node,
        )
    return constellation
