"""The command line of `crossflow scenario generate`."""

import argparse
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from .inputs import to_utc
from .stations import MAX_STATION_COUNT


def parse_utc_time(text: str) -> datetime:
    try:
        return to_utc(datetime.fromisoformat(text))
    except ValueError as error:
        raise argparse.ArgumentTypeError(f"'{text}' is not a time such as 2027-01-02T12:00:00Z") from error


def make_range_parser(number_type: type, minimum: float, maximum: float) -> Callable[[str], object]:
    def parse_number(text: str) -> object:
        try:
            if minimum <= number_type(text) <= maximum:
                return number_type(text)
        except ValueError:
            pass
        kind = "an integer" if number_type is int else "a number"
        raise argparse.ArgumentTypeError(f"'{text}' is not {kind} from {minimum} to {maximum}")

    return parse_number


# Each option's name, type, minimum, maximum, default and help text.
NUMBER_OPTIONS: list[tuple[str, type, float, float, float | None, str]] = [
    ("--altitude-km", float, 200, 40_000, 550, "altitude of a Walker constellation"),
    ("--random-stations", int, 0, MAX_STATION_COUNT, 0, "stations to add at random sites"),
    ("--antennas", int, 1, 16, 1, "antennas of each station"),
    ("--min-elevation-deg", float, 0, 89, 10, "elevation mask of each station"),
    ("--max-range-km", float, 1, 100_000, 5000, "range of a crosslink"),
    ("--crosslink-mbps", float, 0.1, 400_000, 2500, "rate of a crosslink"),
    ("--downlink-mbps", float, 0.1, 400_000, 1000, "rate of a downlink"),
    ("--uplink-mbps", float, 0.1, 400_000, 2, "rate of an uplink"),
    ("--max-loss", float, 0, 0.9, 0.1, "each link loses between a tenth of this fraction and all of it"),
    ("--failure-fraction", float, 0, 1, 0.1, "fraction of the links that fail before their planned end"),
    ("--domain-size", int, 1, 1000, 60, "approximate number of satellites in a domain"),
    ("--tenants", int, 1, 1000, 30, "number of tenants"),
    ("--arrival-gbps", float, 0, 10_000, None, "rate of new files (default: 17 for every 600 satellites)"),
    ("--onboard-files", int, 0, 1_000_000, 0, "files that are on board at the start"),
    ("--duration", int, 1, 604_800, 150, "seconds during which files arrive"),
    ("--drain", int, 0, 86_400, 30, "seconds for which the links run on"),
    ("--seed", int, 0, 2**63 - 1, 1, "seed of every random choice"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="crossflow scenario generate",
        description="Write a scenario for `crossflow simulate` and `crossflow emulate`. With one seed, a change of"
        " stations leaves the crosslinks and the workload unchanged.",
    )
    parser.add_argument("--output", type=Path, required=True, metavar="DIRECTORY", help="a new or empty directory")
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument(
        "--orbits", type=Path, action="append", metavar="FILE", help="TLE or OMM; repeatable"
    )
    source.add_argument("--walker", metavar="PATTERN", help="INCLINATION:SATELLITES/PLANES/PHASING, as in 70:600/20/1")
    parser.add_argument("--star", action="store_true", help="spread the Walker planes over 180 degrees, not 360")
    parser.add_argument(
        "--stations", type=Path, action="append", default=[], metavar="FILE", help="GeoJSON or CSV; repeatable"
    )
    parser.add_argument("--start", type=parse_utc_time, help="UTC time of second 0 (default: the newest orbit epoch)")
    for name, number_type, minimum, maximum, default, description in NUMBER_OPTIONS:
        parser.add_argument(
            name, type=make_range_parser(number_type, minimum, maximum), default=default, metavar="N",
            help=description if default is None else f"{description} (default: {default})",
        )
    return parser.parse_args()
