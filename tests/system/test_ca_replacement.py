"""`keys rotate-ca` on real processes. Each node keeps the ca.crt of its launch, as it does in orbit."""

import json
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from fleet_operator import Operator
from local_fleet import LAST_RELEASE_BINARY, TENANT, create_fleet, link_nodes, run_crossflow, wait_until
from test_keys import read_files
from test_operations_problems import open_page, read_problems
from test_rolling_upgrade import send_until_stopped
from test_stream_encryption import read_public_keys
from test_telemetry import read_stored_telemetry


def start_fleet(fleet, launch_text=None):
    (fleet.directory / "launch-ca.crt").write_text(launch_text or (fleet.directory / "keys/ca.crt").read_text())
    for node in fleet.nodes.values():
        node.settings["keys"]["ca_certificate"] = "launch-ca.crt"
    fleet.start_nodes()
    operator = Operator(fleet)
    operator.wait_for_nodes(*fleet.nodes)
    return operator


def run_keys(operator, *arguments, **options):
    return run_crossflow("keys", *arguments, env=operator.environment, **options)


def run_steps(operator, *steps):
    return [json.loads(run_keys(operator, "rotate-ca", step, "--json").stdout) for step in steps][-1]


def get_step(node):
    return node.send_request("GET", "/v1/fleet").json["ca_step"]


def list_installation_lines(fleet, name):
    return re.findall("Installation-Key:.*", (fleet.directory / "keys" / name).read_text())


def verify_releases(fleet, ca_name, exit_code=0):
    arguments = "--store", fleet.store_directory, "--ca", fleet.directory / ca_name, "--json"
    output = run_crossflow("releases", "verify", *arguments, exit_code=exit_code).stdout
    return list(map(json.loads, output.splitlines()))


def test_loaded_fleet_follows_through_kills_lost_state_and_a_missed_replacement(fleet):
    source = fleet.add_chain(relay_count=1)
    absent, relay, station = fleet.add_node("absent", "satellite"), fleet.nodes["relay-0"], fleet.nodes["station"]
    link_nodes(absent, source, 100)
    operator = start_fleet(fleet)
    run_keys(operator, "issue", "--role", "operator", "second")
    run_crossflow("policy", "set", TENANT, "--weight", "3", "--operator", "second", env=operator.environment)
    run_keys(operator, "revoke", "second")
    wait_until(lambda: b"absent" in read_stored_telemetry(fleet))  # Its report must outlast the ground node's kill.
    absent.stop()
    command_id = operator.queue_command("logs", "absent")
    stop, delivered = threading.Event(), {}
    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_until_stopped, source, 300_000, stop, delivered)
        try:
            for step, victim in ("stage", relay), ("switch", operator.ground), ("retire", station):
                result = run_steps(operator, step)
                victim.stop(signal.SIGKILL)
                shutil.rmtree(victim.socket_path.parent / "fleet")
                victim.start()
                count = len(delivered)
                wait_until(lambda: get_step(source) == result["ca_step"] and len(delivered) > count + 1)
                if step == "switch":  # The absent satellite's only neighbor gets a certificate of the new CA.
                    assert operator.run_json("rotate-key", "source")["revoked"][0]["name"] == "source"
        finally:
            stop.set()
        sender.result()
    assert result["kept_settings"] == [{"tenant": TENANT, "domain": None, "field": "weight", "value": 3}]
    wait_until(lambda: f"CA {result['ca_id']} retired on 4 nodes\nThe first CA on: absent\n"
               in operator.run_command("status").stdout)

    source.stop(signal.SIGKILL)
    shutil.rmtree(source.socket_path.parent / "fleet")
    source.start()
    absent.start()
    wait_until(lambda: all(operator.get_node(name)["ca_step"] == "retired" for name in fleet.nodes))
    wait_until(lambda: operator.get_command(command_id)["state"] == "succeeded")
    absent.send_files("--wait", "--file-id", "late", "-", input="pixels")
    report = absent.send_request("GET", "/v1/fleet").json
    assert report["tenants"][0]["weight"] == 3 and {key["name"] for key in report["revoked"]} == {"second", "source"}
    wait_until(lambda: operator.get_node("absent")["encryption"] == "daily")
    for ca_name in "keys/ca.crt", "launch-ca.crt":
        assert {release["file_id"] for release in verify_releases(fleet, ca_name)} == {*delivered, "late"}


def test_stolen_key_loses_its_sessions_and_its_signatures(fleet):
    source = fleet.add_chain()
    stolen = copy_key_directory(fleet, "stolen")
    add_rogue_node(fleet, stolen, source)
    run_crossflow("keys", "issue", "--keys", stolen, "--role", "operator", "thief")
    operator = start_fleet(fleet)
    run_steps(operator, "stage")
    refusal = run_keys(operator, "rotate-ca", "switch", "--keys", stolen, exit_code=2).stderr
    assert "needs the key of CA" in refusal
    (fleet.directory / "keys/ca.key").unlink()  # After the staging, the old key may be lost.
    run_steps(operator, "switch")
    assert "issued/ID.crt: rogue;" in run_keys(operator, "rotate-ca", "retire", exit_code=6).stderr
    run_keys(operator, "rotate-ca", "retire", "--force")

    wait_until(lambda: "retired CA" in source.log_path.read_text())
    assert source.get_report()["ports"][1]["peer"] is None
    for command in ["policy", "set", TENANT, "--weight", "9", "--operator", "thief"], ["keys", "revoke", "source"]:
        result = run_crossflow(*command, "--keys", stolen, env=operator.environment, exit_code=1)
        assert "retired CA" in result.stderr
    source.send_files("--wait", "-", input="pixels")


def test_new_ground_node_and_operator_work_after_two_replacements(fleet):
    source = fleet.add_chain()
    operator = start_fleet(fleet)
    source.send_files("--wait", "--file-id", "old", "-", input="pixels")
    run_steps(operator, "stage", "switch", "retire", "stage", "switch", "retire")
    operator.ground.stop()
    shutil.rmtree(operator.ground.socket_path.parent)
    fleet.issue_keys("ground", "ground-2")
    fleet.issue_keys("operator", "second")
    operator.ground.settings["keys"] = {
        "ca_certificate": "keys/ca.crt", "certificate": "keys/ground-2.crt", "private_key": "keys/ground-2.key"}
    operator.ground.start()
    source.send_files("--wait", "--file-id", "new", "-", input="pixels")
    run_keys(operator, "revoke", "ground")
    operator.wait_for_nodes("source")
    operator.run_command("logs", "source", "--operator", "second")
    assert [release["ground_node"] for release in verify_releases(fleet, "keys/ca.crt")] == ["ground", "ground-2"]
    assert [release["verified"] for release in verify_releases(fleet, "launch-ca.crt", exit_code=1)] == [True, False]


def test_last_release_holds_the_switch_back_until_its_upgrade(fleet, browser):
    if not LAST_RELEASE_BINARY.exists():
        pytest.skip("the last release is not built; run scripts/build-released.sh")
    source = fleet.add_chain()
    source.binary = LAST_RELEASE_BINARY
    start_fleet(fleet)
    with open_page(fleet, browser) as operator:
        ca_id = run_steps(operator, "stage")["ca_id"]
        fleet.issue_keys("satellite", "spare")
        refusal = run_keys(operator, "rotate-ca", "switch", exit_code=6).stderr
        assert "upgrade these nodes: source;" in refusal and "never reported their version: spare;" in refusal
        detail = f"Upgrade it, because its version cannot follow to CA {ca_id} staged"
        wait_until(lambda: read_problems(browser) == {"Old CA": detail})
        assert "Upgrade these nodes to replace the CA: source" in operator.run_command("status").stdout
        source.stop()
        source.binary = None
        source.start()
        browser.wait_for_text("health", "No problem reported")
        run_keys(operator, "revoke", "spare")
        source.stop()
        run_steps(operator, "switch", "retire")
        detail = f"It reports CA {ca_id} staged, not CA {ca_id} retired"
        wait_until(lambda: read_problems(browser).get("Old CA") == detail)
    source.binary = LAST_RELEASE_BINARY  # A rollback of its software keeps its links.
    source.start()
    source.send_files("--wait", "-", input="pixels")


def test_steps_are_refused_out_of_order_and_complete_an_interrupted_command(fleet):
    fleet.add_chain()
    operator = start_fleet(fleet)
    keys = fleet.directory / "keys"

    def check_refusal(step, cause, exit_code=6):
        files = read_files(keys)
        assert cause in run_keys(operator, "rotate-ca", step, exit_code=exit_code).stderr
        assert read_files(keys) == files

    check_refusal("begin", "stage", exit_code=2)
    for step, refusals in ("stage", ["switch", "retire"]), ("switch", ["retire"]), ("retire", ["stage"]):
        for refused_step in refusals:
            check_refusal(refused_step, "first")
        earlier_files = read_files(keys)
        result = run_steps(operator, step)
        files = read_files(keys)
        for path, contents in earlier_files.items():  # The command has ended just after the publication.
            path.write_bytes(contents)
            path.chmod(0o600)
        assert run_steps(operator, step, step) == result
        assert read_files(keys) == files
    assert {path.name for path in keys.glob("*ca.key")} == {"ca.key", "previous-ca.key"}
    assert all(path.stat().st_mode & 0o077 == 0 for path in keys.glob("*.key"))


def test_unrelated_second_ca_is_refused_by_a_node_and_trusted_for_releases(fleet):
    source = fleet.add_chain()
    start_fleet(fleet)
    source.send_files("--wait", "-", input="pixels")
    run_crossflow("keys", "init", "--keys", fleet.directory / "other")
    own, other = ((fleet.directory / name / "ca.crt").read_text() for name in ("keys", "other"))
    other += "Revoked: 3 2001-01-01T00:00:00.000Z ground\n"  # The ID of this fleet's ground node.
    source.settings["keys"]["ca_certificate"] = "both.crt"
    for text in own + other, other + own:
        (fleet.directory / "both.crt").write_text(text)
        assert len(verify_releases(fleet, "both.crt")) == 1
        result = run_crossflow("node", "--check", "--config", source.write_configuration(), exit_code=2)
        assert "second CA" in result.stderr and "keys rotate-ca" in result.stderr


def copy_key_directory(fleet, name):
    return shutil.copytree(fleet.directory / "keys", fleet.directory / name)


def add_rogue_node(fleet, key_directory, peer):
    run_crossflow("keys", "issue", "--keys", key_directory, "--role", "satellite", "rogue")
    for name in "rogue.crt", "rogue.key":
        shutil.copy(key_directory / name, fleet.directory / "keys")
    rogue = fleet.add_node("rogue", "satellite")
    link_nodes(rogue, peer, 100)
    return rogue


def test_staging_refuses_the_successor_of_another_key_directory(fleet):
    fleet.add_chain()
    other = copy_key_directory(fleet, "other")
    operator = start_fleet(fleet)
    ca_id = json.loads(run_keys(operator, "rotate-ca", "stage", "--keys", other, "--json").stdout)["ca_id"]
    files = read_files(fleet.directory / "keys")
    refusal = run_keys(operator, "rotate-ca", "stage", exit_code=6).stderr
    assert f"another key directory has staged CA {ca_id}" in refusal
    assert read_files(fleet.directory / "keys") == files
    (other / "next-ca.key").unlink()  # The operator keeps the spare key elsewhere.
    run_keys(operator, "rotate-ca", "stage", "--keys", other)


def test_concurrent_steps_in_one_key_directory_lose_no_key(fleet):
    fleet.add_chain()
    operator = start_fleet(fleet)
    with ThreadPoolExecutor() as executor:
        for step in ["stage", "switch", "retire"] * 3:
            assert len(set(executor.map(lambda _: run_steps(operator, step)["ca_id"], range(4)))) == 1


def test_spare_key_suffices_if_no_node_has_its_staging(fleet):
    source = fleet.add_chain()
    keys, operator = fleet.directory / "keys", Operator(fleet)
    launch_text = (keys / "ca.crt").read_text()
    with create_fleet() as bench:  # Its catalog is discarded before the launch.
        ground = bench.add_node("ground", "ground")
        shutil.copytree(keys, bench.directory / "keys", dirs_exist_ok=True)
        ground.start()
        run_keys(operator, "rotate-ca", "stage", "--socket", ground.socket_path)
    (keys / "ca.key").unlink()
    start_fleet(fleet, launch_text)
    run_steps(operator, "switch", "retire")
    wait_until(lambda: get_step(source) == "retired")


def test_spare_key_suffices_after_a_ground_node_was_revoked(fleet):
    fleet.add_chain()
    keys, operator = fleet.directory / "keys", start_fleet(fleet)
    run_steps(operator, "stage")
    fleet.issue_keys("ground", "stolen")
    run_keys(operator, "revoke", "stolen")
    (keys / "ca.key").unlink()
    assert "ground node's key" in run_keys(operator, "rotate-ca", "switch", exit_code=2).stderr
    with (keys / "next-ca.key").open("a") as file:
        print((keys / "ground.key").read_text().splitlines()[-1], file=file)
    assert run_steps(operator, "switch", "retire")["ca_step"] == "retired"


def test_retirement_names_a_revoked_node_that_a_restored_key_directory_lacks(fleet):
    fleet.add_chain()
    operator = start_fleet(fleet)
    backup = copy_key_directory(fleet, "backup")
    fleet.issue_keys("ground", "former")  # Its releases verify only with a kept certificate.
    run_keys(operator, "revoke", "former")
    for step in "stage", "switch":
        run_keys(operator, "rotate-ca", step, "--keys", backup)
    assert "issued/ID.crt: former;" in run_keys(operator, "rotate-ca", "retire", "--keys", backup, exit_code=6).stderr


def test_retirement_warns_of_a_plan_whose_signer_it_ends(fleet):
    fleet.add_chain()
    stolen = copy_key_directory(fleet, "stolen")
    operator = start_fleet(fleet)
    run_crossflow("keys", "issue", "--keys", stolen, "--role", "operator", "thief")
    plan = fleet.directory / "plan.csv"
    plan.write_text("start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps,reverse_rate_mbps\n")
    publication = "plan", "publish", plan, "--epoch", "2027-03-01T12:00:00Z"
    run_crossflow(*publication, "--keys", stolen, "--operator", "thief", env=operator.environment)
    run_steps(operator, "stage", "switch")
    assert "plan publish" in run_keys(operator, "rotate-ca", "retire").stderr
    run_crossflow(*publication, env=operator.environment)
    run_steps(operator, "stage", "switch")
    assert "plan publish" not in run_keys(operator, "rotate-ca", "retire").stderr


def test_ground_node_without_its_state_keeps_a_waiting_command_of_the_new_ca(fleet):
    source = fleet.add_chain()
    operator = start_fleet(fleet)
    run_steps(operator, "stage", "switch")
    fleet.issue_keys("operator", "second")
    source.stop()
    fleet.nodes["station"].stop()
    command_id = operator.queue_command("logs", "source", "--operator", "second")
    operator.ground.stop()
    shutil.rmtree(operator.ground.socket_path.parent)
    operator.ground.start()
    wait_until(lambda: "state" in operator.get_command(command_id))
    assert operator.get_command(command_id)["state"] != "failed"
    fleet.nodes["station"].start()
    source.start()
    wait_until(lambda: operator.get_command(command_id)["state"] == "succeeded")


def test_retirement_replaces_the_stream_keys_and_the_installation_key(fleet):
    fleet.add_chain()
    operator = start_fleet(fleet)
    wait_until(lambda: read_public_keys(fleet))
    old_keys = read_public_keys(fleet)
    run_steps(operator, "stage", "switch")
    assert read_public_keys(fleet) == old_keys
    run_steps(operator, "retire", "retire")
    daily_key, reserve_key = old_keys[2:34], old_keys[-32:]
    wait_until(lambda: daily_key not in read_public_keys(fleet) and reserve_key not in read_public_keys(fleet))
    [old_line] = list_installation_lines(fleet, "previous-ca.key")
    new_lines = list_installation_lines(fleet, "ca.key")
    assert len(new_lines) == 2 and new_lines[-1] != old_line
    assert list_installation_lines(fleet, "ground.key")[-1] in new_lines
    assert len(list_installation_lines(fleet, "ca.crt")) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no command changes the ca.crt of a launched satellite")
def test_satellite_without_its_state_encrypts_for_no_key_of_the_retired_ca(fleet):
    source = fleet.add_chain()
    run_steps(start_fleet(fleet), "stage", "switch", "retire")
    wait_until(lambda: get_step(source) == "retired")
    certificate_text = (fleet.directory / source.settings["keys"]["ca_certificate"]).read_text()
    assert re.findall("Installation-Key:.*", certificate_text)[-1] != list_installation_lines(fleet, "ca.crt")[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the state directory records the retirement")
def test_node_without_its_state_refuses_a_certificate_of_the_retired_ca(fleet):
    source = fleet.add_chain()
    rogue = add_rogue_node(fleet, copy_key_directory(fleet, "stolen"), source)
    operator = start_fleet(fleet)
    run_steps(operator, "stage", "switch")
    rogue.stop()
    run_keys(operator, "rotate-ca", "retire", "--force")
    wait_until(lambda: get_step(source) == "retired")
    for node in fleet.nodes["station"], source:
        node.stop()
    shutil.rmtree(source.socket_path.parent / "fleet")
    source.log_path.write_text("")
    source.start()
    rogue.start()
    wait_until(lambda: source.get_report()["ports"][1]["peer"] or "retired CA" in source.log_path.read_text())
    assert source.get_report()["ports"][1]["peer"] is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a thief of ca.key could otherwise replace the spare CA")
def test_ca_can_be_replaced_after_the_loss_of_the_staged_key(fleet):
    fleet.add_chain()
    operator = start_fleet(fleet)
    run_steps(operator, "stage")
    (fleet.directory / "keys/next-ca.key").unlink()
    run_steps(operator, "stage", "switch")
