"""Reads the files and times that users supply."""

import codecs
import csv
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from datetime import datetime, timezone
from pathlib import Path

MAX_INPUT_BYTES = 64 << 20


class InputError(Exception):
    """An argument or input file is invalid. The message names the cause."""


def read_text(path: Path) -> str:
    """Returns the contents of a UTF-8 file, or of a UTF-16 file that has a byte order mark."""
    with path.open("rb") as source:
        contents = source.read(MAX_INPUT_BYTES + 1)
    if len(contents) > MAX_INPUT_BYTES:
        raise InputError(f"{path}: the file exceeds the limit of {MAX_INPUT_BYTES} bytes")
    is_utf16 = contents.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return contents.decode("utf-16" if is_utf16 else "utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: byte {error.start} is not valid {error.encoding}; save the file as UTF-8") from error


def print_warning(message: str) -> None:
    print(f"crossflow: warning: {message}", file=sys.stderr)


def normalize_field_name(name: object) -> str:
    return re.sub(r"[ -]", "_", str(name).strip().upper())


def parse_table(text: str, is_header: Callable[[str], bool]) -> Iterable[Mapping[str, str]]:
    """Reads CSV with any common separator. Skips empty rows, and the title rows before the header."""
    lines = [line for line in text.splitlines() if line.strip(",;\t ")]
    for index, line in enumerate(lines):
        if is_header(line):
            return csv.DictReader(lines[index:], delimiter=max(",;\t", key=line.count), skipinitialspace=True)
    return []


def to_utc(time: datetime) -> datetime:
    """Returns a naive time in UTC. A naive `time` is in UTC already."""
    return time.astimezone(timezone.utc).replace(tzinfo=None) if time.tzinfo else time
