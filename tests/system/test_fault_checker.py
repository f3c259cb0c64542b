"""The verdict of `simulate-faults` on an operator's deletion of spool files."""

import pytest

from local_fleet import run_crossflow


# Not strict: any change of the nodes' I/O shifts the seed's random draws.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the checker takes a torn, refused entry for a record")
def test_torn_entry_of_a_refused_attempt_is_no_record_of_a_deleted_file() -> None:
    run_crossflow("simulate-faults", "--seed", "714862")
