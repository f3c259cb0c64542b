"""Ground station sites."""

import json
import math
import re
import unicodedata
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from .inputs import InputError, read_text

MAX_STATION_COUNT = 2000


@dataclass(frozen=True)
class Station:
    name: str
    latitude_deg: float
    longitude_deg: float


def parse_feature(feature: Any, index: int) -> Station:
    if feature["geometry"]["type"].lower() != "point":
        raise ValueError(f"the geometry is a {feature['geometry']['type']}, expected a Point")
    longitude, latitude = map(float, feature["geometry"]["coordinates"][:2])
    if not (abs(latitude) <= 90 and abs(longitude) <= 180):
        raise ValueError(f"the coordinates are [{longitude}, {latitude}], expected [longitude, latitude] in degrees")
    properties = {key.lower(): value for key, value in (feature.get("properties") or {}).items()}
    name = unicodedata.normalize("NFKD", str(properties.get("name") or "")).lower()
    unaccented_name = "".join(character for character in name if not unicodedata.combining(character))
    label = "-".join(re.findall("[a-z0-9]+", unaccented_name[:40]))
    return Station(f"gs-{label or index}", latitude, longitude)


def read_stations(path: Path) -> list[Station]:
    """Reads a GeoJSON FeatureCollection of points."""
    stations = []
    location = str(path)
    try:
        for index, feature in enumerate(json.loads(read_text(path))["features"], 1):
            location = f"{path}, feature {index}"
            stations.append(parse_feature(feature, index))
    except KeyError as error:
        raise InputError(f"{location}: the GeoJSON member {error} is missing") from error
    except (ValueError, TypeError, AttributeError, RecursionError) as error:
        raise InputError(f"{location}: invalid GeoJSON: {error}") from error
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
