"""Fixtures that several system tests use."""

import os
import re
import socketserver
import sys
from collections.abc import Generator, Iterator
from typing import Any

import pytest

from browser import Browser, start_browser
from local_fleet import REPOSITORY, LocalFleet, create_fleet


def print_handler_error(*_arguments: object) -> None:
    print(f"a mock server's handler raised {sys.exception()!r}", file=sys.stderr)


# The default prints a traceback, which parses source code. In Python 3.11, that aborts pytest with a SystemError if
# pytest parses a test for its report at the same time.
socketserver.BaseServer.handle_error = print_handler_error


def names_installable_tool(skip_reason: str) -> bool:
    """A test that lacks a tool must name the script or the package that installs it."""
    packages = {line for path in REPOSITORY.glob("scripts/packages-*.txt") for line in path.read_text().splitlines()}
    return "scripts/" in skip_reason or not packages.isdisjoint(re.findall(r"[\w+-]+", skip_reason))


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    """With CI=true, fails each test that skips itself for a tool that .ci/run installs."""
    report = (yield).get_result()
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and os.environ.get("CI") == "true" and names_installable_tool(report.longrepr[2]):
        report.outcome, report.longrepr = "failed", f"CI=true requires this test. {report.longrepr[2]}"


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
