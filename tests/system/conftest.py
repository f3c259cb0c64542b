"""Fixtures that several system tests use."""

from collections.abc import Iterator

import pytest

from browser import Browser, start_browser
from local_fleet import LocalFleet, create_fleet


@pytest.fixture
def fleet() -> Iterator[LocalFleet]:
    """A fleet with a CA and no nodes."""
    with create_fleet() as created:
        yield created


@pytest.fixture(scope="module")
def shared_browser() -> Iterator[Browser]:
    with start_browser() as started:
        yield started


@pytest.fixture
def browser(shared_browser: Browser) -> Iterator[Browser]:
    """Asserts at the end that no script has failed."""
    shared_browser.set_display()
    yield shared_browser
    shared_browser.driver.get("about:blank")
    assert shared_browser.take_script_errors() == []
