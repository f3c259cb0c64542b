"""A command that keeps running notices that the ground nodes have left its catalog."""

import json
import subprocess
from contextlib import contextmanager

import pytest
from catalog_access import adopt_store
from local_fleet import BINARY, TENANT, wait_until
from test_tenant_delivery import TenantFixture, read_tree


@pytest.fixture
def site(fleet):
    fleet.catalog = "sqlite"
    created = TenantFixture(fleet)
    created.send_file("before")
    return created


@contextmanager
def follow_releases(site, command, *options):
    """Yields the path of the command's standard output. That of its standard error has the suffix .errors."""
    path = site.directory / f"{command}.output"
    arguments = [BINARY, "releases", command, "--follow", "--json", "--store", "store", "--tenant", TENANT, *options]
    with path.open("w") as output, path.with_suffix(".errors").open("w") as errors:
        with subprocess.Popen(arguments, cwd=site.directory, stdout=output, stderr=errors) as process:
            try:
                wait_until(lambda: '"before"' in path.read_text())
                yield path
                assert process.poll() is None
            finally:
                process.kill()


def rebuild_catalog_elsewhere(site):
    site.ground.stop()
    site.ground.settings["store"]["catalog"] = site.directory / "rebuilt.sqlite"
    adopt_store(site.fleet)
    site.send_file("after")


def test_commands_continue_with_the_catalog_that_the_store_names(site):
    with follow_releases(site, "deliver", "--to", "inbox"), follow_releases(site, "list") as listing:
        rebuild_catalog_elsewhere(site)
        wait_until(lambda: (site.inbox / "after").exists() and '"after"' in listing.read_text(), timeout_s=40)
    assert read_tree(site.inbox) == {"before": "before", "after": "after"}
    assert {json.loads(line)["file_id"] for line in listing.read_text().splitlines()} == {"before", "after"}


def test_commands_warn_that_their_named_catalog_is_superseded(site):
    option = "--catalog", site.fleet.get_catalog_path()
    with follow_releases(site, "deliver", "--to", "inbox", *option) as delivery:
        with follow_releases(site, "list", *option) as listing:
            rebuild_catalog_elsewhere(site)
            for path in delivery, listing:
                wait_until(lambda: "is superseded" in path.with_suffix(".errors").read_text(), timeout_s=40)
