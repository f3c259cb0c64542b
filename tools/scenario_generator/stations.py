"""Ground station sites."""

import csv
import json
import math
import re
import unicodedata
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from .inputs import InputError, parse_table, read_text

MAX_STATION_COUNT = 2000
SUMMARY_ROW_NAMES = {"gs-total", "gs-grand-total", "gs-sum", "gs-average"}
FIELD_NAMES = {
    "name": ["name", "stationname", "sitename", "station", "site", "node", "location", "id"],
    "latitude": ["latitude", "lat"],
    "longitude": ["longitude", "lon", "lng", "long"],
}


@dataclass(frozen=True)
class Station:
    name: str
    latitude_deg: float
    longitude_deg: float


def find_fields(names: Iterable[str], field: str) -> list[str]:
    """Returns the names that mean `field`, best first. Ignores letter case, punctuation and a unit of degrees."""
    stems = {name: re.sub(r"[^a-z]|deg(rees)?", "", str(name).lower()) for name in names}
    return [name for synonym in FIELD_NAMES[field] for name, stem in stems.items() if stem == synonym]


def make_station_name(record: Mapping[str, object], index: int) -> str:
    name = str(next((record[key] for key in find_fields(record, "name") if record[key]), ""))
    unaccented_name = "".join(part for part in unicodedata.normalize("NFKD", name) if not unicodedata.combining(part))
    return f"gs-{'-'.join(re.findall('[a-z0-9]+', unaccented_name.lower()[:40])) or index}"


def parse_feature(feature: Any, index: int) -> Station:
    if feature["geometry"]["type"].lower() != "point":
        raise ValueError(f"the geometry is a {feature['geometry']['type']}, expected a Point")
    longitude, latitude = map(float, feature["geometry"]["coordinates"][:2])
    if not (abs(latitude) <= 90 and abs(longitude) <= 180):
        raise ValueError(f"the coordinates are [{longitude}, {latitude}], expected [longitude, latitude] in degrees")
    return Station(make_station_name(feature.get("properties") or {}, index), latitude, longitude)


def parse_angle(row: Mapping[str, object], field: str, limit_deg: int) -> float:
    keys = find_fields(row, field)
    if len(keys) != 1:
        raise ValueError(f"there are {len(keys)} {field} fields, expected one of {', '.join(FIELD_NAMES[field])}")
    text = str(row[keys[0]]).strip().removesuffix("\N{DEGREE SIGN}").replace(",", ".").replace("\N{MINUS SIGN}", "-")
    if not re.fullmatch(r"[-+]?\d*\.?\d+([eE][-+]?\d+)?", text) or abs(float(text)) > limit_deg:
        raise ValueError(f"{keys[0]} is {row[keys[0]]!r}, expected decimal degrees from -{limit_deg} to {limit_deg}")
    return float(text)


def parse_row(row: Any, index: int) -> Station:
    if any(row.get(None, [])):
        raise ValueError("the row has more cells than the header")
    name = make_station_name(row, index)
    if name in SUMMARY_ROW_NAMES:
        raise ValueError(f"the row {name.removeprefix('gs-')!r} is a spreadsheet's summary; remove it")
    return Station(name, parse_angle(row, "latitude", 90), parse_angle(row, "longitude", 180))


def read_stations(path: Path) -> list[Station]:
    """Reads GeoJSON points, or a table as CSV or as a JSON array of objects."""
    stations = []
    context = f"{path}: invalid JSON"
    text = read_text(path).strip()
    try:
        if text.startswith(("[", "{")):
            document = json.loads(text)
            records = document if isinstance(document, list) else document.get("features", [document])
        else:
            records = parse_table(text, lambda line: bool(find_fields(re.split("[,;\t]", line), "latitude")))
        for index, record in enumerate(records, 1):
            is_feature = isinstance(record.get("geometry"), dict)
            context = f"{path}, feature {index}: invalid GeoJSON" if is_feature else f"{path}, station {index}"
            stations.append(parse_feature(record, index) if is_feature else parse_row(record, index))
    except KeyError as error:
        raise InputError(f"{context}: the member {error} is missing") from error
    except (AttributeError, TypeError) as error:
        raise InputError(f"{path}, station {len(stations) + 1}: expected an object with coordinates") from error
    except (ValueError, RecursionError, csv.Error) as error:
        raise InputError(f"{context}: {error}") from error
    if not stations:
        raise InputError(f"{path}: expected GeoJSON points, or a table with the columns name, latitude and longitude")
    return stations


def collect_stations(paths: list[Path], random_count: int, random: np.random.Generator) -> list[Station]:
    """Returns the stations of `paths`, then `random_count` uniformly placed ones, with unique names."""
    stations = [station for path in paths for station in read_stations(path)]
    for index in range(random_count):
        latitude = math.degrees(math.asin(random.uniform(-1, 1)))
        stations.append(Station(f"gs-{index:03}", round(latitude, 2), round(random.uniform(-180, 180), 2)))
    if not 0 < len(stations) <= MAX_STATION_COUNT:
        raise InputError(
            f"there are {len(stations)} stations, expected 1 to {MAX_STATION_COUNT};"
            " use --stations FILE or --random-stations COUNT"
        )
    unique: dict[str, Station] = {}
    for station in stations:
        name = station.name
        while name in unique:
            name += f"-{len(unique)}"
        unique[name] = replace(station, name=name)
    return list(unique.values())
