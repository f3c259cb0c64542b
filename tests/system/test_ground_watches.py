"""Watches that a command adds, and files that a command sends with metadata."""

import json
import shutil
import signal

from fleet_operator import Operator
from local_fleet import TENANT, run_crossflow, wait_until
from operations_page import serve_page, submit_command
from watching import list_transfers, wait_for_names, write_and_rename


def start_fleet(fleet):
    root = fleet.directory / "outgoing"
    for name in "outgoing/fixed", "outgoing/uploads", "outgoing-2", "private", "archive":
        (fleet.directory / name).mkdir(parents=True)
    root.chmod(0o2770)
    (fleet.directory / "private/secret").write_text("x")
    source = fleet.add_chain()
    source.settings["watch"] = [{"directory": "outgoing/fixed", "tenant": TENANT, "completion": "rename"}]
    source.settings["operations"] = {
        "watch_directories": ["outgoing"],
        "upload_directory": "outgoing/uploads",
        "send_directories": ["archive"],
    }
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes("source")
    return operator, source, root


def format_watch(directory, key="watches.acme"):
    return f'{key}={{directory="{directory}", tenant="{TENANT}", completion="rename", move=true}}'


def test_added_watch_outlasts_a_crash_and_can_be_removed(fleet):
    operator, source, root = start_fleet(fleet)
    operator.run_command("set", "--all", format_watch(root / "acme"))
    assert (root / "acme").stat().st_mode == root.stat().st_mode
    source.stop(signal.SIGKILL)
    source.start()
    write_and_rename(root / "acme/scene", b"x")
    assert wait_for_names(source, 1) == ["scene"]
    operator.run_command("set", "source", "watches.acme=")
    assert [watch["directory"] for watch in source.get_report()["watches"]] == [str(root / "fixed")]


def test_watch_outside_of_the_allowed_directories_is_refused(fleet):
    operator, source, root = start_fleet(fleet)
    (root / "link").symlink_to(fleet.directory / "private")
    (root / "file").touch()
    for setting, expected in (
        (format_watch(fleet.directory / "private"), "within operations.watch_directories"),
        (format_watch(fleet.directory / "outgoing-2"), "within operations.watch_directories"),
        (format_watch(root / "../private"), "within operations.watch_directories"),
        (format_watch(root / "link/../new"), "within operations.watch_directories"),
        (format_watch(root / "link"), "symbolic link"),
        (format_watch(root / "link/new"), "symbolic link"),
        (format_watch(root / "file"), "directory"),
        (format_watch(root / "fixed/new"), "overlaps"),
        (format_watch(root / "uploads"), "overlaps"),
        (format_watch(root / "new").replace('completion="rename",', ""), "completion"),
        (format_watch(root / "new", key="watches.a.b"), "cannot be set"),
        ("watches.acme=1", "expected a table"),
        ('operations.watch_directories=["/"]', "cannot be set"),
    ):
        error = operator.run_command("set", "source", setting, exit_code=2).stderr
        assert expected in error, error
    assert len(source.read_log_events("node_started")) == 1
    assert not list(fleet.directory.glob("**/new"))


def test_link_that_replaces_an_added_watch_is_not_followed(fleet):
    operator, source, root = start_fleet(fleet)
    operator.run_command("set", "source", format_watch(root / "acme"))
    (root / "acme").rmdir()
    (root / "acme").symlink_to(fleet.directory / "private")
    wait_until(lambda: "symbolic link" in source.get_faults().get("watch", ""))
    operator.run_command("set", "source", "log.level=debug")
    wait_until(lambda: "symbolic link" in source.get_faults().get("watch", ""))
    assert wait_for_names(source, 0) == [] and (fleet.directory / "private/secret").exists()


def test_added_watch_takes_no_key_or_state_through_a_hard_link_or_a_rename(fleet):
    operator, source, root = start_fleet(fleet)
    operator.run_command("set", "source", format_watch(root / "acme"))
    (root / "acme/key").hardlink_to(fleet.directory / "keys/source.key")
    (root / "acme/state").symlink_to(fleet.directory / "source")
    shutil.copytree(fleet.directory / "source", root / "copy", ignore=shutil.ignore_patterns("*.sock", "reserve*"))
    (root / "copy").rename(root / "acme/copy")
    write_and_rename(root / "acme/scene", b"x")
    wait_until(lambda: not (root / "acme/scene").exists() and not source.get_report()["intake"]["watch_pending_files"])
    assert wait_for_names(source, 1) == ["scene"] and (root / "acme/key").exists()


def test_page_adds_a_watch(fleet, browser):
    operator, source, root = start_fleet(fleet)
    directory = root / 'a "quoted\\ name", move=true'
    with serve_page(operator.ground.socket_path, "--allow-commands", "--keys", fleet.directory / "keys") as url:
        browser.load_page(url)
        fields = {"watch": "a-1", "tenant": TENANT, "path": str(directory), "completion": "rename"}
        submit_command(browser, "watch", node="source", **fields)
        browser.wait_for_text("commands", "keeps it")
    write_and_rename(directory / "scene", b"x")
    assert wait_for_names(source, 1) == ["scene"] and (directory / "scene").exists()


def test_command_sends_a_replacement_with_its_name_and_metadata(fleet):
    operator, source, _root = start_fleet(fleet)
    (fleet.directory / "archive/copy").write_text("x")
    arguments = "-t", TENANT, "--replaces", "lost-1", "--name", "scene.tif", "--metadata", "orbit=a=1"
    result = operator.run_command("send", *arguments, "source", fleet.directory / "archive", exit_code=2)
    assert "one file" in result.stderr
    operator.run_command("send", *arguments, "--file-id", "new-1", "source", fleet.directory / "archive/copy")
    wait_until(lambda: list_transfers(source)[0]["state"] == "acknowledged")
    release = json.loads(run_crossflow("releases", "list", "--store", fleet.store_directory, "--json").stdout)
    assert (release["name"], release["metadata"]) == ("scene.tif", {"crossflow.replaces": "lost-1", "orbit": "a=1"})
