"""The activation and the rollback of uploaded software, and the commands for uploads."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
import test_store_permissions
import unit_filter
from fleet_operator import Operator, start_commanded_fleet
from local_fleet import LAST_RELEASE_BINARY, REPOSITORY, TENANT, run_crossflow, wait_until
from software_fleet import CRASHING_VERSION, GOOD_VERSION, HANGING_VERSION, allow_software
from test_interrupted_commands import block_watched_read, inject_fault
from unix_users import needs_other_users, use_service_account


class Satellite:
    def __init__(self, fleet, installer=None, configure=None):
        self.node = fleet.add_chain()
        self.uploads = allow_software(self.node)
        self.software = self.node.settings["operations"]["software_directory"]
        if installer:
            self.node.settings["operations"]["software_installer"] = path = fleet.directory / "installer"
            path.write_text(installer)
            path.chmod(0o700)
        if configure:
            configure(self.node)
        fleet.start_nodes()
        self.operator = Operator(fleet)
        self.operator.wait_for_nodes("source")

    def activate(self, name, contents, *arguments, soak_s=0, **options):
        (self.uploads / name).write_text(contents)
        return self.operator.run_command("activate", "--soak", str(soak_s), *arguments, "--", name, "source", **options)

    def get_upload_name(self):
        """Of the latest start."""
        return self.node.read_log_events("node_started")[-1]["version"].partition("+")[2]

    def get_child_id(self):
        process_id = self.node.process.pid
        return int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text())

    def cut_power(self):
        child = Path(f"/proc/{self.get_child_id()}/fd")
        self.node.stop(signal.SIGKILL)
        wait_until(lambda: not any(child.glob("*")))
        self.node.start()


def test_confirmed_version_stays_until_its_rollback(fleet):
    satellite = Satellite(fleet)
    operator, name = satellite.operator, "-v 1; $(touch x)"
    assert "and keeps it" in satellite.activate(name, GOOD_VERSION).stdout
    assert "nothing has changed" in satellite.activate(name, GOOD_VERSION).stdout
    for _ in range(2):
        satellite.activate("v2", GOOD_VERSION + f"# {os.urandom(4).hex()}")
    assert len(list(satellite.software.glob("version-*"))) == 3
    satellite.activate("v3", GOOD_VERSION)
    assert len(list(satellite.software.glob("version-*"))) == 3
    operator.run_command("remove-upload", "v2", "source")
    operator.run_command("set", "source", "log.level=debug")
    satellite.cut_power()
    assert satellite.get_upload_name() == "v3"
    wait_until(lambda: operator.get_node("source")["version"].endswith("+v3"))

    for expected in "runs v2", "nothing has changed":
        assert expected in operator.run_command("roll-back", "v3", "source", "--soak", "0").stdout
    assert "before launch" in operator.run_command("roll-back", "v2", "source", "--soak", "0").stdout
    satellite.cut_power()
    assert satellite.get_upload_name() == ""


@pytest.mark.parametrize(
    "contents, expected",
    [
        (CRASHING_VERSION, "was killed by signal 11"),
        ("#!/bin/sh\n", "exited with code 0"),
        ("no program", "cannot be executed"),
        (HANGING_VERSION, "was not confirmed within 10 s"),
        ("#!/bin/sh\ntrap '' TERM\nwhile :; do kill -USR1 $PPID; sleep 1; done\n", "was not confirmed within 10 s"),
    ],
    ids=["crash", "exit", "format", "hang", "trial_request"],
)
def test_bad_version_is_rolled_back(fleet, contents, expected):
    satellite = Satellite(fleet)
    satellite.activate("good", GOOD_VERSION)
    error = satellite.activate("bad", contents, "--rollback-after", "10", exit_code=1).stderr
    assert f"the new version {expected}" in error and "runs good" in error
    assert expected in satellite.node.read_log_events("software_rolled_back")[0]["reason"]
    satellite.node.send_files("--wait", "-", input="x")


def test_version_that_forks_a_daemon_is_rolled_back_without_it(fleet):
    satellite = Satellite(fleet)
    contents = GOOD_VERSION.replace("exec", "setsid -f") + "sleep 3\n"
    assert "exited with code 0" in satellite.activate("new", contents, soak_s=30, exit_code=1).stderr
    assert satellite.get_upload_name() == "" and satellite.get_child_id()


def test_node_below_two_wrappers_ends_with_its_supervisor(fleet):
    satellite = Satellite(fleet)
    satellite.activate("new", GOOD_VERSION.replace("exec", "timeout 60") + "exit\n")
    satellite.node.stop(signal.SIGKILL)
    with (fleet.directory / "source/node.lock").open() as lock:
        command = ["flock", "--timeout", "20", str(lock.fileno())]
        assert subprocess.run(command, pass_fds=[lock.fileno()]).returncode == 0


def test_last_output_of_a_failed_version_reaches_the_ground(fleet):
    satellite = Satellite(fleet)
    contents = "#!/bin/sh\nseq 100000 >&2\nprintf 'bad \\377\\0\\033[2J table\\n' >&2\nexit 3\n"
    error = satellite.activate("bad", contents, exit_code=1).stderr
    assert "code 3" in error and "100000" in error and "table" in error and "\033" not in error and len(error) < 3000
    assert b"\n1\n2\n" in satellite.node.log_path.read_bytes()


def test_version_is_rolled_back_without_the_ground(fleet):
    satellite = Satellite(fleet)
    satellite.activate("new", GOOD_VERSION, "--no-wait", "--rollback-after", "15", soak_s=5)
    wait_until(lambda: satellite.get_upload_name() == "new")
    fleet.nodes["ground"].stop(signal.SIGKILL)
    wait_until(lambda: satellite.get_upload_name() == "")


@pytest.mark.parametrize("contents", [GOOD_VERSION, HANGING_VERSION], ids=["good", "hang"])
def test_power_loss_ends_a_trial(fleet, contents):
    satellite = Satellite(fleet)
    marker = fleet.directory / "started"
    output = satellite.activate("new", contents.replace("exec", f"touch {marker}; exec"), "--no-wait", soak_s=500)
    wait_until(marker.exists)
    satellite.cut_power()
    assert satellite.get_upload_name() == ""
    result = satellite.operator.run_command("result", output.stdout.split()[2], exit_code=1)
    assert "restarted during the trial" in result.stderr


def test_version_that_crashes_within_the_soak_time_is_rolled_back(fleet):
    satellite = Satellite(fleet)
    contents = GOOD_VERSION.replace("exec", "(sleep 8; kill -KILL $$) &\nexec")
    assert "signal 9" in satellite.activate("new", contents, soak_s=30, exit_code=1).stderr


def test_confirmed_version_that_no_longer_starts_leaves_the_satellite_reachable(fleet):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION)
    next(satellite.software.glob("version-*/crossflow")).unlink()
    os.kill(satellite.get_child_id(), signal.SIGKILL)
    wait_until(lambda: satellite.get_upload_name() == "")
    wait_until(satellite.node.is_ready)
    assert "v1 cannot be executed" in satellite.node.get_faults()["software"]
    satellite.activate("v1", GOOD_VERSION)
    assert satellite.get_upload_name() == "v1" and "software" not in satellite.node.get_faults()
    assert "runs v1" in satellite.activate("bad", CRASHING_VERSION, exit_code=1).stderr


def test_confirmed_version_is_restarted_if_it_hangs_but_not_if_it_lacks_contact(fleet):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION, "--rollback-after", "15")
    fleet.nodes["station"].stop(signal.SIGKILL)
    child_id = satellite.get_child_id()
    wait_until(lambda: satellite.node.get_report()["process"]["uptime_seconds"] > 25, interval_s=25)
    assert satellite.get_child_id() == child_id
    os.kill(child_id, signal.SIGSTOP)
    wait_until(lambda: len(satellite.node.read_log_events("node_started")) == 3)
    assert satellite.get_upload_name() == "v1"


def test_confirmed_version_starts_although_that_of_the_launch_cannot_read_its_key(fleet):
    satellite = Satellite(fleet)
    key = fleet.directory / "keys/source.key"
    converted_key = shutil.copy(key, fleet.directory / "converted.key")
    satellite.activate("v1", GOOD_VERSION.replace("exec", f"cp {converted_key} {key}; exec"))
    key.write_text("a later format")
    satellite.cut_power()
    assert satellite.get_upload_name() == "v1"


def test_rollback_keeps_the_settings_that_the_previous_version_knows(fleet):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION)
    satellite.operator.run_command("set", "source", "spool_bytes=7_000_000")
    path = fleet.directory / "source/settings.toml"
    path.write_text(path.read_text().replace("spool_bytes", "later_key = 1\nlog.level = 'later'\nspool_bytes"))
    satellite.operator.run_command("roll-back", "v1", "source", "--soak", "0")
    assert satellite.node.get_report()["spool"]["capacity_bytes"] == 7_000_000
    assert "later_key" in satellite.node.get_faults()["settings"]


def test_activation_replaces_a_record_that_is_damaged_while_its_version_runs(fleet):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION)
    (satellite.software / "confirmed.json").write_text("{")
    assert "runs v2" in satellite.activate("v2", GOOD_VERSION).stdout
    assert "runs v1" in satellite.operator.run_command("roll-back", "v2", "source", "--soak", "0").stdout


def test_software_directory_that_hangs_leaves_the_satellite_reachable(fleet):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION)
    satellite.cut_power()
    with inject_fault(satellite.node, satellite.software / "confirmed.json", "openat", "delay_enter=600s"):
        os.kill(satellite.get_child_id(), signal.SIGKILL)
        wait_until(lambda: satellite.get_upload_name() == "", timeout_s=60)
        wait_until(satellite.node.is_ready)
        assert "has not answered" in satellite.node.get_faults()["software"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no signal can end an uninterruptible wait")
def test_version_is_rolled_back_if_a_volume_hangs_during_its_trial(fleet):
    path = fleet.directory / "outgoing/scene"
    path.parent.mkdir()
    watch = {"directory": path.parent, "tenant": TENANT, "completion": "rename"}
    satellite = Satellite(fleet, configure=lambda node: node.settings.update(watch=[watch]))
    satellite.activate("new", GOOD_VERSION, "--no-wait", "--rollback-after", "15", soak_s=5)
    wait_until(lambda: satellite.get_upload_name() == "new")
    fleet.nodes["ground"].stop(signal.SIGKILL)
    child = SimpleNamespace(process=SimpleNamespace(pid=satellite.get_child_id()), log_path=satellite.node.log_path)
    with block_watched_read(child, path):
        wait_until(lambda: satellite.get_upload_name() == "", timeout_s=25)


def test_version_that_leaves_an_unreadable_spool_is_rolled_back_and_can_be_replaced(fleet):
    satellite = Satellite(fleet)
    satellite.node.send_files("--wait", "-", input="x")
    (identity,) = (fleet.directory / "source/spool").glob("format-*")
    later_identity = identity.with_name("format-99" + identity.suffix)
    contents = GOOD_VERSION.replace("exec", f"mv {identity} {later_identity}; exec")
    assert "rolled back" in satellite.activate("v1", contents, "--rollback-after", "10", exit_code=1).stderr
    wait_until(lambda: "spool" in satellite.node.get_faults())
    satellite.activate("v2", GOOD_VERSION.replace("exec", f"mv {later_identity} {identity}; exec"))
    satellite.node.send_files("--retry", "--wait", "--file-id", "next", satellite.uploads / "v2")


def test_refusal_of_the_installer_changes_nothing(fleet):
    satellite = Satellite(fleet, installer='#!/bin/sh\n[ -s "$1" ] || exit 0\necho "bad signature" >&2\nexit 3\n')
    assert "exited with code 3: bad signature" in satellite.activate("new", "x", exit_code=1).stderr
    assert not any(satellite.software.iterdir())
    assert "has not left" in satellite.activate("new", "", exit_code=1).stderr
    (satellite.uploads / "link").symlink_to("new")
    for arguments, exit_code, expected in (
        (["activate", "absent", "source"], 2, "No such file"),
        (["activate", "link", "source"], 2, "link"),
        (["activate", "../installer", "source"], 2, "installer"),
        (["activate", "new", "source", "--rollback-after", "39"], 2, "soak time of 30 s"),
        (["set", "source", "operations.software_installer='/bin/true'"], 2, "cannot be set"),
    ):
        assert expected in satellite.operator.run_command(*arguments, exit_code=exit_code).stderr
    assert len(satellite.node.read_log_events("node_started")) == 1


@needs_other_users
@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_example_installs_the_flight_package_under_the_restrictions_of_the_unit(fleet, tmp_path):
    outgoing = fleet.directory / "outgoing"
    outgoing.mkdir()

    def restrict_node(node):
        node.settings["operations"]["watch_directories"] = [outgoing]
        use_service_account(fleet)
        outgoing.chmod(0o2770)
        node.command_prefix[:0] = sys.executable, test_store_permissions.__file__, sys.executable, unit_filter.__file__

    assert subprocess.run([sys.executable, unit_filter.__file__, "chroot", "/", "true"], capture_output=True).returncode
    satellite, root = Satellite(fleet, configure=restrict_node), tmp_path / "package"
    command = ["cmake", "--install", REPOSITORY / "build/release", "--component", "flight", "--strip"]
    subprocess.run([*command, "--prefix", root / "usr"], check=True)
    (root / "DEBIAN").mkdir(mode=0o755)
    (root / "DEBIAN/control").write_text("Package: crossflow-flight\nVersion: 1\nArchitecture: all\n")
    subprocess.run(["dpkg-deb", "-Zgzip", "-z1", "--build", root, tmp_path / "flight.deb"], check=True)
    satellite.operator.run_command("upload", tmp_path / "flight.deb", "source")
    satellite.operator.run_command("activate", "flight.deb", "source", "--soak", "0")
    assert Path(f"/proc/{satellite.get_child_id()}/exe").resolve().is_relative_to(satellite.software)
    watch = 'watches.a={directory="outgoing/a", tenant="imaging", completion="rename"}'
    satellite.operator.run_command("set", "source", watch)
    assert (outgoing / "a").stat().st_mode == outgoing.stat().st_mode
    satellite.node.send_files("--wait", "-", input="x")


def test_uploads_are_listed_and_removed(fleet):
    operator = start_commanded_fleet(fleet)
    path = fleet.directory / "a model"
    path.write_text("12345")
    operator.run_command("upload", "--all", path)
    assert operator.run_json("list-uploads", "source")["output"].endswith("Z 5 a model\n")
    assert "software_installer" in operator.run_command("activate", path.name, "source", exit_code=2).stderr
    assert "must not" in operator.run_command("remove-upload", "source/lock", "source", exit_code=2).stderr
    operator.run_command("remove-upload", path.name, "--all")
    assert operator.run_command("list-uploads", "--all").stdout.count("has no uploads") == 2
    assert "no upload" in operator.run_command("remove-upload", path.name, "source", exit_code=5).stderr


def test_configuration_keeps_uploads_out_of_the_software(fleet):
    node = fleet.add_node("source", "satellite")
    uploads = allow_software(node)
    operations = node.settings["operations"]
    node.settings["watch"] = [{"directory": "outgoing", "tenant": "imaging", "completion": "rename"}]
    for key, path, expected in (
        ("software_installer", uploads / "install", "overlaps"),
        ("software_installer", "outgoing/install", "overlaps"),
        ("software_directory", uploads / "software", "overlaps"),
        ("software_installer", "absent", "not executable"),
        ("software_directory", "absent", "create it"),
    ):
        node.settings["operations"] = operations | {key: path}
        assert expected in run_crossflow("node", "--check", "-c", node.write_configuration(), exit_code=2).stderr


@pytest.mark.skipif(not LAST_RELEASE_BINARY.exists(), reason="needs scripts/build-released.sh")
def test_satellite_of_the_last_release_joins_a_rollout_and_refuses_what_it_lacks(fleet):
    source = fleet.add_chain(relay_count=1)
    source.binary = LAST_RELEASE_BINARY
    operator = start_commanded_fleet(fleet)
    operator.run_command("set", "--all", "spool_bytes=7_000_000")
    assert source.get_report()["spool"]["capacity_bytes"] == 7_000_000
    for arguments in ["activate", "new", "source"], ["send", "source", "/scene", "-t", "imaging", "--replaces", "old"]:
        assert "does not have this command" in operator.run_command(*arguments, exit_code=2).stderr


@pytest.mark.parametrize("command, name, expected_name", [("roll-back", "v2", "v1"), ("activate", "v3", "v3")])
def test_next_command_ends_the_trial_of_a_withdrawn_activation(fleet, command, name, expected_name):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION)
    (satellite.uploads / "v3").write_text(GOOD_VERSION)
    output = satellite.activate("v2", GOOD_VERSION, "--no-wait", soak_s=500)
    wait_until(lambda: satellite.get_upload_name() == "v2")
    satellite.operator.run_command("withdraw", output.stdout.split()[2])
    assert f"runs {expected_name}" in satellite.operator.run_command(command, name, "source", "--soak", "0").stdout
    assert satellite.get_upload_name() == expected_name


def test_full_software_volume_keeps_the_confirmed_version(fleet):
    satellite = Satellite(fleet)
    satellite.activate("v1", GOOD_VERSION)
    with inject_fault(satellite.node, satellite.software / "confirmed.json.tmp", "pwrite64,pwritev", "error=ENOSPC"):
        error = satellite.activate("v2", GOOD_VERSION, "--rollback-after", "10", exit_code=1).stderr
    assert "runs v1" in error and "No space left" in error
