"""Builds SGP4 element sets from TLE files, OMM files or Walker parameters."""

import math
import re
import unicodedata
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from sgp4.api import WGS72, Satrec
from sgp4.earth_gravity import wgs72
from sgp4.io import verify_checksum

from .inputs import InputError, normalize_field_name, print_warning, read_text
from .omm import parse_omm

SGP4_EPOCH = datetime(1949, 12, 31)
SGP4_EPOCH_JULIAN_DATE = 2433281.5
MAX_SATELLITE_COUNT = 20_000
MAX_TLE_NAME_LENGTH = 24

Constellation = dict[str, Any]
"""Maps each node name to its sgp4 Satrec."""


def to_sgp4_days(time: datetime) -> float:
    return (time - SGP4_EPOCH) / timedelta(days=1)


def get_epoch(satellite: Any) -> datetime:
    return SGP4_EPOCH + timedelta(days=satellite.jdsatepoch - SGP4_EPOCH_JULIAN_DATE + satellite.jdsatepochF)


def parse_tle(text: str, path: Path) -> list[Any]:
    """Accepts the two-line and three-line formats."""
    lines = []
    for number, line in enumerate(unicodedata.normalize("NFKC", text).splitlines(), 1):
        line = line.strip(" \t\"',;\ufeff")
        if re.match(r"[12] [ \dA-Z][ \d]{3}\d", line):
            lines.append((number, line))
        elif not line.startswith("#") and sum(map(str.isdigit, line)) > MAX_TLE_NAME_LENGTH:
            raise InputError(f"{path}, line {number}: expected a satellite's name, or a TLE line 1 or 2")
    satellites = []
    for (number, first), (_, second) in zip(lines[::2], [*lines[1::2], (0, "")]):
        try:
            if first[0] != "1" or second[:1] != "2":
                raise ValueError("expected a TLE line 1 followed by its line 2")
            verify_checksum(first, second)
            if first[2:7] != second[2:7]:
                raise ValueError(f"line 1 has the catalog number {first[2:7]}, but line 2 has {second[2:7]}")
            satellites.append(Satrec.twoline2rv(first, second))
        except ValueError as error:
            raise InputError(f"{path}, line {number}: {str(error).splitlines()[0].rstrip(':')}") from error
    return satellites


def get_elements(satellite: Any) -> list[float]:
    """Rounds to the precision of a TLE, so that each encoding of an element set gives the same values."""
    angles = satellite.inclo, satellite.nodeo, satellite.argpo, satellite.mo, satellite.no_kozai
    return [round(satellite.ecco, 5), *(round(math.degrees(angle), 4) for angle in angles)]


def select_newest_elements(satellites: list[Any]) -> Constellation:
    """Names each satellite by its catalog number."""
    constellation: Constellation = {}
    repeated_names = set()
    for satellite in sorted(satellites, key=get_epoch):
        name = f"sat-{satellite.satnum:05}"
        older = constellation.get(name, satellite)
        if get_elements(older) != get_elements(satellite):
            if get_epoch(satellite) - get_epoch(older) < timedelta(seconds=1):
                raise InputError(
                    f"two different orbits have the catalog number {satellite.satnum} and the same epoch;"
                    " give each satellite its own number"
                )
            repeated_names.add(name)
        constellation[name] = satellite
    for name in sorted(repeated_names):
        print_warning(f"{name} has several element sets, and only the newest applies")
    return constellation


def read_constellation(paths: list[Path]) -> Constellation:
    satellites = []
    for path in paths:
        text = read_text(path)
        parsed = parse_omm(text, path) if "MEAN_MOTION" in normalize_field_name(text) else parse_tle(text, path)
        if not parsed:
            raise InputError(f"{path}: the file has no TLE and no OMM record in CSV, JSON, KVN or XML")
        satellites += parsed
    constellation = select_newest_elements(satellites)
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
