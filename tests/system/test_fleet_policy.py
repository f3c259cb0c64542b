"""Settings, contact plans and revocations, from the operator's command to running satellites."""

import json
import shutil
import signal
import subprocess
import time

import pytest
from api_proxy import intercept_requests
from catalog_access import lock_catalog, read_documents
from local_fleet import TENANT, create_fleet, link_nodes, run_crossflow, wait_until
from unix_users import needs_mounts

LINKS_HEADER = "start_s,end_s,node_a,terminal_a,node_b,terminal_b,rate_mbps\n"
PAST_EPOCH = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))


@pytest.fixture
def fleet():
    with create_fleet() as created:
        created.add_chain(relay_count=1)
        created.start_nodes()
        wait_until(lambda: get_state(created, "relay-0")["neighbor_count"] == 2)
        yield created


def publish_change(fleet, *arguments, keys="keys", **options):
    socket_path = fleet.nodes["ground"].socket_path
    return run_crossflow(*arguments, "--keys", fleet.directory / keys, "--socket", socket_path, **options)


def show_state(fleet, name, *arguments):
    return run_crossflow(*arguments, "--socket", fleet.nodes[name].socket_path).stdout


def get_state(fleet, name):
    return json.loads(show_state(fleet, name, "policy", "show", "--json"))


def wait_for_policy(fleet):
    wait_until(lambda: get_state(fleet, "source")["policy_hash"] == get_state(fleet, "ground")["policy_hash"])


def restart_source_alone(fleet, stored_file_name):
    wait_until((fleet.directory / "source/fleet" / stored_file_name).exists)
    for node in fleet.nodes.values():
        node.stop(signal.SIGKILL)
    fleet.nodes["source"].start()


def test_new_tenant_and_quota_take_effect_on_the_satellite(fleet):
    path = fleet.directory / "image"
    path.write_bytes(bytes(2_000_000))
    source = fleet.nodes["source"]
    source.run_client("send", "--tenant", "radar", path, exit_code=2)
    assert "did not list tenant radar" in publish_change(fleet, "policy", "set", "radar", "--weight", "3").stderr
    for size, size_bytes in ("64GiB", 2**36), ("1.5 gb", 1_500_000_000), ("1000001", 1_000_001):
        assert f"= {size_bytes}\n" in publish_change(fleet, "policy", "set", "radar", "--spool-quota", size).stdout
    wait_for_policy(fleet)
    assert "quota" in source.run_client("send", "--tenant", "radar", path, exit_code=3).stderr
    publish_change(fleet, "policy", "unset", "radar", "--spool-quota")
    wait_for_policy(fleet)
    source.run_client("send", "--tenant", "radar", "--wait", path)


def test_domain_setting_admits_a_new_tenant_only_in_its_domain(fleet):
    source, path = fleet.nodes["source"], fleet.directory / "image"
    path.write_bytes(bytes(1000))

    def change_weight(verb, *arguments):
        publish_change(fleet, "policy", verb, "radar", "--weight", *arguments)
        wait_for_policy(fleet)

    def check_refusal():
        assert "quota" in source.run_client("send", "--tenant", "radar", path, exit_code=3).stderr

    change_weight("set", "3", "--domain", "polar")
    check_refusal()
    change_weight("set", "2")
    source.run_client("send", "--tenant", "radar", "--wait", path)
    change_weight("unset")
    check_refusal()
    change_weight("set", "3", "--domain", "default")
    source.run_client("send", "--tenant", "radar", "--name", "second", "--wait", path)


def test_domain_setting_admits_no_empty_file_in_another_domain(fleet):
    path = fleet.directory / "empty"
    path.touch()
    publish_change(fleet, "policy", "set", "radar", "--weight", "3", "--domain", "polar")
    wait_for_policy(fleet)
    fleet.nodes["source"].run_client("send", "--tenant", "radar", path, exit_code=3)


def test_configured_domain_entry_admits_its_tenant_only_in_its_domain(fleet):
    source = fleet.nodes["source"]
    source.stop()
    source.settings["tenants"] += [
        {"name": "radar", "domain": "polar", "spool_quota_bytes": 10},
        {"name": "local", "domain": "default"},
        {"name": "weather", "domain": "polar"},
        {"name": "weather"},
    ]
    source.start()
    for tenant, exit_code in ("radar", 3), ("local", 0), ("weather", 0):
        source.run_client("send", "--tenant", tenant, "--assume-finished", "-", input="x" * 1000, exit_code=exit_code)


def test_domain_setting_inherits_only_a_stated_quota(fleet):
    source = fleet.nodes["source"]
    source.stop()
    source.settings["tenants"] += [
        {"name": "radar", "domain": "polar"},
        {"name": "weather", "domain": "polar"},
        {"name": "weather", "spool_quota_bytes": 0},
    ]
    source.start()
    for tenant, exit_code in ("radar", 0), ("weather", 3):
        publish_change(fleet, "policy", "set", tenant, "--domain", "default", "--weight", "2")
        wait_for_policy(fleet)
        source.run_client("send", "--tenant", tenant, "--assume-finished", "-", input="x", exit_code=exit_code)


def test_setting_reaches_a_node_that_was_down_and_survives_its_crash(fleet):
    fleet.nodes["source"].stop()
    publish_change(fleet, "policy", "set", TENANT, "--domain", "polar", "--min-rate-mbps", "12.5")
    fleet.nodes["source"].start()
    restart_source_alone(fleet, "policy.1")
    expected = {"tenant": TENANT, "domain": "polar", "weight": 1, "min_rate_mbps": 12.5, "spool_quota_bytes": None}
    assert expected in get_state(fleet, "source")["tenants"]
    assert "min_rate_mbps  12.5" in show_state(fleet, "source", "policy", "show")


def test_store_orders_the_changes_of_ground_nodes_that_have_no_link(fleet):
    other, isolated = fleet.add_node("other", "ground"), fleet.add_node("isolated", "station")
    fleet.start_nodes()
    command = "policy", "set", TENANT, "--keys", fleet.directory / "keys", "--socket"
    assert "--unordered" in run_crossflow(*command, isolated.socket_path, "--weight", "5", exit_code=2).stderr
    assert not get_state(fleet, "isolated")["settings"]
    assert "can override" in run_crossflow(*command, isolated.socket_path, "--weight", "5", "--unordered").stderr
    concurrent_change = (fleet.directory / "isolated/fleet/policy.1").read_bytes()

    assert "can override" not in publish_change(fleet, "policy", "set", TENANT, "--weight", "2").stderr
    response = other.send_request("POST", "/v1/fleet/policy-log", concurrent_change)
    assert response.status == 409 and "has just changed" in response.text
    assert [setting["value"] for setting in get_state(fleet, "other")["settings"]] == [2]
    run_crossflow(*command, other.socket_path, "--weight", "3")
    assert fleet.nodes["ground"].send_request("POST", "/v1/fleet/policy-log", concurrent_change).status == 409
    wait_for_policy(fleet)
    assert [setting["value"] for setting in get_state(fleet, "source")["settings"]] == [3]
    assert len(read_documents(fleet, "commands/policy.1/")) == 1


@pytest.mark.parametrize("node_name", ["ground", "other"])
def test_policy_set_exits_with_6_after_a_concurrent_change(fleet, node_name):
    fleet.add_node("other", "ground").start()
    node = fleet.nodes[node_name]
    command = "policy", "set", TENANT, "--weight", "3", "--keys", fleet.directory / "keys", "--socket"

    def publish_concurrent_change():
        publish_change(fleet, "policy", "set", TENANT, "--weight", "2")

    with intercept_requests(node, b"POST /v1/fleet/policy-log", publish_concurrent_change) as proxy_path:
        assert "has just changed" in run_crossflow(*command, proxy_path, exit_code=6).stderr
    assert [setting["value"] for setting in get_state(fleet, node_name)["settings"]] == [2]
    run_crossflow(*command, node.socket_path)
    assert [setting["value"] for setting in get_state(fleet, node_name)["settings"]] == [3]


def test_only_an_unordered_change_or_a_revocation_is_published_while_the_catalog_hangs(fleet):
    fleet.issue_keys("operator", "former")
    publish_change(fleet, "policy", "set", TENANT, "--weight", "2")
    with lock_catalog(fleet):
        arguments = "policy", "set", TENANT, "--weight", "3"
        assert "has not answered" in publish_change(fleet, *arguments, exit_code=4).stderr
        assert [setting["value"] for setting in get_state(fleet, "ground")["settings"]] == [2]
        assert "can override" in publish_change(fleet, *arguments, "--unordered").stderr
        publish_change(fleet, "keys", "revoke", "former")
        wait_for_policy(fleet)
        assert [setting["value"] for setting in get_state(fleet, "source")["settings"]] == [3]
    assert "can override" not in publish_change(fleet, "policy", "set", TENANT, "--weight", "4").stderr


def test_domain_without_a_known_satellite_gets_a_warning(fleet):
    source = fleet.nodes["source"]
    source.stop()
    source.settings["domain"] = "polar"
    source.start()
    wait_until(lambda: any(node["domain"] == "polar" for node in get_state(fleet, "ground")["nodes"]))
    command = ["policy", "set", TENANT, "--weight", "2", "--domain"]
    assert "domain" not in publish_change(fleet, *command, "polar").stderr
    warning = publish_change(fleet, *command, "poler").stderr
    assert "no satellite in domain poler" in warning and "polar" in warning


def test_invalid_or_unauthorized_setting_is_refused(fleet):
    command = ["policy", "set", TENANT, "--weight"]
    assert "expected operator" in publish_change(fleet, *command, "2", "--operator", "ground", exit_code=1).stderr
    run_crossflow("keys", "init", "--keys", fleet.directory / "foreign")
    assert "not issued by" in publish_change(fleet, *command, "2", keys="foreign", exit_code=1).stderr
    for value in "0", "-1", "nan", "heavy":
        assert "weight" in publish_change(fleet, *command, value, exit_code=2).stderr
    assert fleet.nodes["ground"].send_request("POST", "/v1/fleet/plan-chunks", b"\xff").status == 400
    assert get_state(fleet, "ground")["settings"] == []


def test_new_plan_keeps_live_links_and_survives_a_crash(fleet):
    fleet.issue_keys("satellite", "other")
    path = fleet.directory / "links.csv"
    # The live link is planned to end at once, and its terminal is then planned for another peer.
    path.write_text(LINKS_HEADER + "0,1,source,0,relay-0,0,100\n1,3600,source,0,other,0,100\n")
    refusal = publish_change(fleet, "plan", "publish", path, "--epoch", "2001-01-01T00:00:00Z", exit_code=2)
    assert "already ended" in refusal.stderr
    publish_change(fleet, "plan", "publish", path, "--epoch", "now")
    wait_until(lambda: "gives it 2 contacts" in show_state(fleet, "source", "plan", "show"))

    image_path = fleet.directory / "image"
    image_path.write_bytes(bytes(40_000_000))  # Takes longer than the planned contact.
    fleet.nodes["source"].send_files("--wait", image_path)
    assert fleet.nodes["source"].get_report()["ports"][0]["sessions_established"] == 1
    restart_source_alone(fleet, "contacts.1")
    assert get_state(fleet, "source")["contact_count"] == 2


def test_revocation_of_the_signer_of_the_plan_asks_for_a_new_plan(fleet):
    path = fleet.directory / "links.csv"
    path.write_text(LINKS_HEADER + "0,3600,source,0,relay-0,0,100\n")
    publish_change(fleet, "plan", "publish", path, "--epoch", "now")
    fleet.issue_keys("operator", "former")
    assert "plan publish" not in publish_change(fleet, "keys", "revoke", "former").stderr
    assert "plan publish" in publish_change(fleet, "keys", "revoke", "operator").stderr


def test_plan_is_published_through_a_node_that_lacks_a_revocation(fleet):
    fleet.issue_keys("operator", "former")
    publish_change(fleet, "policy", "set", TENANT, "--weight", "2", "--operator", "former")
    isolated = fleet.add_node("isolated", "station")
    isolated.start()
    run_crossflow("keys", "revoke", "former", "--keys", fleet.directory / "keys", "--socket", isolated.socket_path)
    path = fleet.directory / "links.csv"
    path.write_text(LINKS_HEADER + "0,3600,source,0,relay-0,0,100\n")
    publish_change(fleet, "plan", "publish", path, "--epoch", "now")


def test_changed_row_travels_as_a_difference(fleet):
    path = fleet.directory / "links.csv"
    outputs = []
    for link_count in 3000, 2999:
        rows = (f"{start},{start + 5},source,0,relay-0,0,100\n" for start in range(0, link_count * 10, 10))
        path.write_text(LINKS_HEADER + "".join(rows))
        outputs.append(publish_change(fleet, "plan", "publish", path, "--epoch", "2099-01-01T00:00:00Z").stdout)
        wait_until(lambda: get_state(fleet, "source")["contact_count"] == link_count)
    assert ["of differences" in output for output in outputs] == [False, True]


def test_plan_with_unusable_rates_can_be_replaced(fleet):
    path = fleet.directory / "links.csv"
    for rate_mbps, link_count in ("0.000001", 1), ("100", 500):
        starts = range(0, link_count * 4000, 4000)
        rows = (f"{start},{start + 3600},source,0,relay-0,0,{rate_mbps}\n" for start in starts)
        path.write_text(LINKS_HEADER + "".join(rows))
        publish_change(fleet, "plan", "publish", path, "--epoch", "now")
        wait_until(lambda: get_state(fleet, "source")["contact_count"] == link_count)


def test_plan_with_unknown_node_or_terminal_is_refused_and_removes_no_contact(fleet):
    def publish_plan(row, *arguments, **options):
        path = fleet.directory / "links.csv"
        path.write_text(LINKS_HEADER + row)
        return publish_change(fleet, "plan", "publish", path, "--epoch", "now", *arguments, **options).stderr

    wait_until(lambda: len(get_state(fleet, "ground")["nodes"]) == 4)
    publish_plan("0,3600,source,0,relay-0,0,100\n3700,4000,source,0,relay-0,0,100\n")
    wait_until(lambda: get_state(fleet, "source")["contact_count"] == 2)
    assert "'suorce'" in publish_plan("0,3600,suorce,0,relay-0,0,100\n", exit_code=2)
    assert "terminal 1 of source" in publish_plan("0,3600,source,1,relay-0,0,100\n", exit_code=2)
    publish_plan("0,3600,source,1,relay-0,0,100\n", "--force")
    wait_until(lambda: "uses terminal 1" in str(fleet.nodes["source"].get_report()["faults"]))
    assert get_state(fleet, "source")["contact_count"] == 2


def publish_row_with_terminal(fleet, terminal):
    path = fleet.directory / "links.csv"
    rows = (f"{start},{start + 5},source,0,relay-0,0,100\n" for start in range(10, 30000, 10))
    path.write_text(LINKS_HEADER + f"0,5,source,{terminal},relay-0,0,100\n" + "".join(rows))
    return publish_change(fleet, "plan", "publish", path, "--epoch", PAST_EPOCH, "--force").stdout


def test_amendment_corrects_the_terminal_of_an_ended_link(fleet):
    source = fleet.nodes["source"]
    publish_row_with_terminal(fleet, 4)
    wait_until(lambda: "plan" in source.get_faults())
    assert "of differences" in publish_row_with_terminal(fleet, 0)
    wait_until(lambda: get_state(fleet, "source")["contact_count"] == 3000 and "plan" not in source.get_faults())


def test_refused_plan_is_not_shown_as_arriving(fleet):
    publish_row_with_terminal(fleet, 4)
    wait_until(lambda: "plan" in fleet.nodes["source"].get_faults())
    assert "complete, but not in use" in show_state(fleet, "source", "plan", "show")


@pytest.mark.parametrize("restarts_station", [False, True])
def test_receive_only_row_does_not_disconnect_a_backhaul(fleet, restarts_station):
    path = fleet.directory / "links.csv"
    path.write_text(LINKS_HEADER.replace("\n", ",reverse_rate_mbps\n") + "0,3600,source,0,station,1,100,0\n")
    publish_change(fleet, "plan", "publish", path, "--epoch", "now")
    wait_until(lambda: get_state(fleet, "station")["contact_count"] == 1)
    fleet.nodes["ground"].stop()
    if restarts_station:
        fleet.nodes["station"].stop()
        fleet.nodes["station"].start()
    wait_until(lambda: get_state(fleet, "station")["neighbor_count"] == 1, 60)
    fleet.nodes["ground"].start()
    wait_until(lambda: get_state(fleet, "ground")["neighbor_count"] == 1, 15)


@pytest.fixture
def full_plan_volume(fleet):
    """Gives the relay's plans a volume that is full. Yields the path of the file that fills it."""
    directory = fleet.directory / "relay-0/fleet"
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", directory], check=True)
    try:
        (directory / "filler").write_bytes(bytes(1 << 20))
        yield directory / "filler"
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@needs_mounts
def test_plan_that_cannot_be_stored_is_a_fault(fleet, full_plan_volume):
    relay = fleet.nodes["relay-0"]
    publish_row_with_terminal(fleet, 0)
    wait_until(lambda: "plan" in relay.get_faults())
    full_plan_volume.unlink()
    wait_until(lambda: get_state(fleet, "source")["contact_count"] == 3000 and "plan" not in relay.get_faults(), 40)


@needs_mounts
def test_plan_passes_a_relay_whose_volume_is_full(fleet, full_plan_volume):
    publish_row_with_terminal(fleet, 0)
    wait_until(lambda: get_state(fleet, "source")["contact_count"] == 3000, 12)


def test_plan_cannot_raise_the_rate_of_a_port():
    with create_fleet() as fleet:
        source = fleet.add_chain()
        source.settings["ports"][0]["rate_mbps"] = 8
        fleet.start_nodes()
        path = fleet.directory / "links.csv"
        path.write_text(LINKS_HEADER + "0,3600,source,0,station,0,200\n")
        publish_change(fleet, "plan", "publish", path, "--epoch", "now")
        wait_until(lambda: get_state(fleet, "source")["contact_count"] == 1)
        start_time = time.monotonic()
        source.send_files("--wait", "-", input="0" * 2_000_000)
        assert time.monotonic() - start_time > 1.5


def test_ground_node_reports_a_cloned_key(fleet):
    source = fleet.nodes["source"]
    clone = fleet.add_node("clone", "satellite", keys=fleet.nodes["relay-0"].settings["keys"])
    link_nodes(clone, source, 200)
    source.stop()
    fleet.start_nodes()
    wait_until(lambda: "key of relay-0 (ID 2);" in str(fleet.nodes["ground"].get_report()["faults"]))


def test_reinstalled_node_knows_revocations_from_the_ca_certificate(fleet):
    publish_change(fleet, "keys", "revoke", "ground")
    for name, node in fleet.nodes.items():
        node.stop()
        shutil.rmtree(fleet.directory / name / "fleet", ignore_errors=True)
    fleet.start_nodes()
    station = fleet.nodes["station"]
    wait_until(lambda: station.get_report()["ports"][1]["handshakes_failed"] > 0)
    assert station.get_report()["ports"][1]["sessions_established"] == 0


def test_revoked_node_loses_its_session_and_cannot_return(fleet):
    publish_change(fleet, "keys", "revoke", "source")
    wait_until(lambda: get_state(fleet, "relay-0")["neighbor_count"] == 1)
    wait_until((fleet.directory / "relay-0/fleet/policy.1").exists)
    fleet.nodes["station"].stop()
    relay = fleet.nodes["relay-0"]
    relay.stop(signal.SIGKILL)
    relay.start()
    wait_until(lambda: relay.get_report()["ports"][0]["handshakes_failed"] > 0)
    assert relay.get_report()["ports"][0]["sessions_established"] == 0


def test_revoking_an_operator_keeps_its_settings_and_refuses_its_key(fleet):
    publish_change(fleet, "policy", "set", TENANT, "--weight", "4")
    assert "weight = 4" in publish_change(fleet, "keys", "revoke", "operator").stdout
    assert "revoked" in publish_change(fleet, "policy", "set", TENANT, "--weight", "5", exit_code=1).stderr
    wait_for_policy(fleet)
    assert get_state(fleet, "source")["tenants"][0]["weight"] == 4
