"""Listings report the lost end of a release log, also after a gap."""

import subprocess

import pytest
import test_tenant_delivery
from local_fleet import BINARY, TENANT
from test_delivery_recovery import close_log_chain, remove_last_log_entry

site = test_tenant_delivery.site


def list_releases(site, *arguments):
    command = [BINARY, "releases", "list", "--store", "store", "--tenant", TENANT, *arguments]
    return subprocess.run(command, cwd=site.directory, capture_output=True, text=True)


def test_cursor_reports_a_lost_end_that_follows_a_gap(site):
    for index in range(6):
        site.send_file(str(index))
        if index == 3:
            paths = sorted(site.directory.glob("store/.crossflow/log/*/*"))
            paths[1].unlink()
            assert site.run_releases("list", "--cursor", "cursor", exit_code=1) == ["0", "2", "3"]
    site.ground.stop()
    for path in sorted(site.directory.glob("store/.crossflow/log/*/*"))[-2:]:
        path.unlink()
    # The last releases were concurrent with the earlier ones, so their positions precede the gap.
    for path in site.directory.glob("store/.crossflow/ledger/*/[45].json"):
        text = path.read_text()
        assert text.count(f'-{path.stem}"') == 1
        path.write_text(text.replace(f'-{path.stem}"', '-1"'))
    assert "the end of the release log lacks" in list_releases(site, "--cursor", "cursor").stderr
    close_log_chain(site)
    assert "LOST" in site.run_command("releases", "list", "--cursor", "cursor", exit_code=1).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier version writes no head record")
def test_listing_without_the_history_reports_a_lost_last_entry_of_an_earlier_version(site):
    remove_last_log_entry(site)
    for path in site.directory.glob("store/.crossflow/log-chains/*/head-*"):
        path.unlink()
    history_path = site.directory / "store/.crossflow/history"
    command = ["strace", "-fo", "/dev/null", "-P", history_path, "-P", "store/.crossflow/history", "-e",
               "inject=openat:error=EACCES", *list_releases(site, "--since", "1h").args]
    result = subprocess.run(command, cwd=site.directory, capture_output=True, text=True)
    if "first" not in result.stdout:
        pytest.fail(result.stderr)
    assert result.returncode == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tenant cannot read the ID of the store")
def test_head_record_from_before_an_adoption_fails_no_listing_of_a_tenant(site):
    site.send_file("scene")
    site.ground.stop()
    # An earlier version has adopted a live backup, whose head record is newer than its log.
    [path] = site.directory.glob("store/.crossflow/log-chains/*/head-*")
    path.write_text(2 * f"7 2 {path.read_text().split()[2]}\n")
    list_releases(site, "--since", "1h").check_returncode()
    command = ["strace", "-fo", "/dev/null", "-P", "store/.crossflow/identity/current", "-e",
               "inject=openat:error=EACCES", *list_releases(site, "--since", "1h").args]
    assert subprocess.run(command, cwd=site.directory).returncode == 0
