"""Reads CCSDS Orbit Mean-Elements Messages."""

import csv
import json
import math
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from sgp4 import omm
from sgp4.api import Satrec

from .inputs import InputError, normalize_field_name, parse_table, to_utc

OMM_FIELDS = (
    "NORAD_CAT_ID", "EPOCH", "MEAN_MOTION", "ECCENTRICITY", "INCLINATION", "RA_OF_ASC_NODE", "ARG_OF_PERICENTER",
    "MEAN_ANOMALY", "BSTAR", "MEAN_MOTION_DOT", "MEAN_MOTION_DDOT",
)
# `omm.initialize` requires these fields, which do not affect the orbit.
UNUSED_OMM_FIELDS = {
    "CLASSIFICATION_TYPE": "U", "OBJECT_ID": "", "EPHEMERIS_TYPE": 0, "ELEMENT_SET_NO": 0, "REV_AT_EPOCH": 0,
}
# SGP4 gives wrong positions for elements with any other value. A record may omit these fields.
SUPPORTED_METADATA = {
    "CENTER_NAME": ["EARTH"], "REF_FRAME": ["TEME"], "TIME_SYSTEM": ["UTC"],
    "MEAN_ELEMENT_THEORY": ["SGP4", "SGP/SGP4", "TLE"],
}


def parse_key_value_records(text: str) -> list[dict[str, str]]:
    """A repeated key starts the next record. A value can end with its unit in brackets."""
    records: list[dict[str, str]] = []
    for key, value in re.findall(r"^[ \t]*(\w+)[ \t]*=([^\[\n]*)", text, re.MULTILINE):
        if not records or key in records[-1]:
            records.append({})
        records[-1][key] = value
    return records


def parse_omm_records(text: str) -> Iterable[Mapping[str, object]]:
    """Accepts the XML, JSON, KVN and CSV encodings."""
    if text.startswith("<"):
        segments = ElementTree.fromstring(text).iterfind(".//{*}segment")
        return [{field.tag.rpartition("}")[2]: field.text for field in segment.iter()} for segment in segments]
    if text.startswith(("[", "{")):
        document = json.loads(text)
        return document if isinstance(document, list) else [document]
    if re.search(r"^[ \t]*MEAN_MOTION[ \t]*=", text, re.MULTILINE | re.IGNORECASE):
        return parse_key_value_records(text)
    return parse_table(text, lambda line: "MEAN_MOTION" in normalize_field_name(line))


def parse_epoch(text: str) -> datetime:
    """Accepts a calendar date, or a year and the day of that year."""
    ordinal_date = re.match(r"\d{4}-\d{3}(?!\d)", text)
    if ordinal_date:
        text = datetime.strptime(ordinal_date[0], "%Y-%j").date().isoformat() + text[ordinal_date.end():]
    return to_utc(datetime.fromisoformat(text))


def parse_omm_field(name: str, text: str) -> str | float:
    """Returns the value as `omm.initialize` takes it. No element reaches 1,000, so a comma is a decimal separator."""
    expected = {"EPOCH": "a time such as 2027-01-02T12:00:00", "NORAD_CAT_ID": "digits"}.get(name, "a number")
    with suppress(ValueError):
        if name == "EPOCH":
            return parse_epoch(text).strftime("%Y-%m-%dT%H:%M:%S.%f")
        if name == "NORAD_CAT_ID":
            return int(text.removesuffix(".0"))
        if math.isfinite(number := float(text.replace(",", "."))):
            return number
    raise ValueError(f"{name} is {text!r}, expected {expected}")


def parse_omm(text: str, path: Path) -> list[Any]:
    satellites: list[Any] = []
    try:
        for record in parse_omm_records(text.strip()):
            cells = {normalize_field_name(key): str(value).strip() for key, value in record.items()
                     if value is not None}
            for name, values in SUPPORTED_METADATA.items():
                if cells.get(name) and cells[name].upper() not in values:
                    raise ValueError(f"{name} is {cells[name]!r}, but SGP4 needs {values[0]}")
            fields = {name: parse_omm_field(name, cells[name]) for name in OMM_FIELDS}
            satellite = Satrec()
            omm.initialize(satellite, {**UNUSED_OMM_FIELDS, **fields})
            satellites.append(satellite)
    except KeyError as error:
        raise InputError(f"{path}, OMM record {len(satellites) + 1}: the field {error} is missing") from error
    except (ValueError, TypeError, AttributeError, ArithmeticError, RecursionError, SyntaxError, csv.Error) as error:
        raise InputError(f"{path}, OMM record {len(satellites) + 1}: {error}") from error
    return satellites
