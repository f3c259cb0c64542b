"""Fixtures that several system tests use."""

from collections.abc import Iterator

import pytest

from local_fleet import LocalFleet, create_fleet


@pytest.fixture
def fleet() -> Iterator[LocalFleet]:
    """A fleet with a CA and no nodes."""
    with create_fleet() as created:
        yield created
