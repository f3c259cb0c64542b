"""Gives a process a wrong wall clock."""

from pathlib import Path


def make_clock_environment(offset: str) -> dict[str, str]:
    """`offset` has the syntax of libfaketime, such as "-1d". It also applies to the timestamps of files."""
    return {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
