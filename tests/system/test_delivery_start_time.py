"""Releases that the first run's --since has excluded stay excluded."""

import pytest
import test_tenant_delivery

site = test_tenant_delivery.site


@pytest.mark.parametrize("arguments", [("deliver", "--to", "inbox"), ("list", "--cursor", "cursor")])
@pytest.mark.parametrize("start_time", ["0s", "2100-01-01"])
def test_run_without_a_start_time_continues_the_first_run(site, arguments, start_time):
    site.send_file("excluded")
    assert site.run_releases(*arguments, "--since", start_time) == []
    assert site.run_releases(*arguments) == []


@pytest.mark.parametrize("has_refused_run", [False, True])
def test_start_time_applies_after_a_refused_command(site, has_refused_run):
    site.send_file("excluded")
    if has_refused_run:
        site.run_releases("deliver", "--to", "ftp://inbox", exit_code=2)
    assert site.run_releases("deliver", "--to", "inbox", "--since", "0s") == []
