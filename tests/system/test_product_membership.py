"""Each submission with a product's metadata counts as exactly one member of that product."""

import re

import pytest
import test_tenant_delivery
from fleet_operator import configure_commanded_fleet, start_commanded_fleet
from legacy_site import get_released_binary
from local_fleet import REPOSITORY, TENANT, run_crossflow, wait_until

site = test_tenant_delivery.site


@pytest.mark.parametrize(("product_id", "file_count", "cause"), [
    ("order", "abc", "positive integer"),
    ("order", "2.0", "positive integer"),
    ("order", "0", "positive integer"),
    ("order", "", "positive integer"),
    ("order", "9" * 30, "positive integer"),
    ("a/b", "2", "rules of a file ID"),
    ("order", None, "needs both"),
    (None, "2", "needs both"),
])
def test_invalid_membership_is_refused(fleet, product_id, file_count, cause):
    source = fleet.add_node("source", "satellite")
    source.start()
    metadata = {"crossflow.product": product_id, "crossflow.product_file_count": file_count}
    query = "".join(f"&metadata.{key}={value}" for key, value in metadata.items() if value is not None)
    response = source.send_request("POST", f"/v1/transfers?tenant={TENANT}{query}", b"contents")
    assert response.status == 400 and cause in response.text
    assert source.get_report()["spool"]["files"] == 0


def test_replacement_of_a_replacement_has_a_new_id(site):
    path = site.directory / "scene"
    path.write_text("contents")
    file_ids = [site.source.send_files("--wait", "--product", "order", path)[0]["file_id"]]
    for _ in range(2):
        arguments = "--product", "order", "--replaces", file_ids[-1], path
        [first], [repeated] = site.source.send_files(*arguments), site.source.send_files(*arguments)
        assert first["file_id"] == repeated["file_id"] and first["file_id"] not in file_ids
        file_ids.append(first["file_id"])


@pytest.mark.parametrize("replacement_name, last_options", [
    ("blue", []), ("blue", ["--replaces", "lost"]), pytest.param("blue-2", [], marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="no released record links the replacement to the member"))])
def test_replacement_of_an_undelivered_replacement_completes_no_product(fleet, replacement_name, last_options):
    def deliver_member(name, *options):
        (fleet.directory / name).write_text("contents")
        metadata = "--metadata", "crossflow.product=order", "--metadata", "crossflow.product_file_count=2"
        source.send_files("--wait", *metadata, *options, fleet.directory / name)
        return run_crossflow("releases", "deliver", "--store", fleet.store_directory, "--tenant", TENANT,
                             "--to", fleet.directory / "inbox").stdout

    source = fleet.add_chain()
    fleet.start_nodes()
    (fleet.directory / "inbox").mkdir()
    assert "completed" not in deliver_member("blue")
    assert "completed" not in deliver_member(replacement_name, "--replaces", "cancelled-replacement")
    assert "completed" in deliver_member("red", *last_options)


def send_named_member(node, file_id, name, contents, *options, exit_code=0):
    metadata = "--metadata", "crossflow.product=order", "--metadata", "crossflow.product_file_count=2"
    node.send_files("--file-id", file_id, "--name", name, *metadata, *options, "-", input=contents, exit_code=exit_code)


def test_replacement_needs_the_name_of_its_undelivered_member(fleet):
    source = fleet.add_node("source", "satellite")
    source.start()
    send_named_member(source, "first", "blue", "contents")
    send_named_member(source, "second", "blue-2", "contents", "--replaces", "first", exit_code=2)
    send_named_member(source, "second", "blue", "contents", "--replaces", "first")
    source.run_client("cancel", f"{TENANT}/second")
    send_named_member(source, "third", "blue-2", "contents", "--replaces", "second", exit_code=2)
    send_named_member(source, "third", "blue", "contents", "--replaces", "second")
    source.send_files("--replaces", "first", "--name", "other", "-", input="no member")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cancelled transfer keeps no metadata")
def test_replacement_of_a_renamed_cancelled_replacement_completes_no_product(fleet):
    source = fleet.add_chain()
    fleet.start_nodes()
    send_named_member(source, "first", "blue", "contents", "--wait")
    source.stop()
    source.settings["transmit_start"] = 4e9
    source.start()
    send_named_member(source, "second", "blue-2", "contents", "--replaces", "first")
    source.run_client("cancel", f"{TENANT}/second")
    source.stop()
    del source.settings["transmit_start"]
    source.start()
    send_named_member(source, "third", "blue-2", "contents", "--wait", "--replaces", "second")
    (fleet.directory / "inbox").mkdir()
    assert "completed" not in run_crossflow("releases", "deliver", "--store", fleet.store_directory, "--tenant", TENANT,
                                            "--to", fleet.directory / "inbox").stdout


def test_second_file_id_for_a_member_must_replace_it(site):
    path = site.directory / "blue"
    path.write_text("first")
    [original] = site.source.send_files("--wait", "--product", "order", path)
    path.write_text("corrected")
    arguments = "--product", "order", "--file-id", "blue-2", path
    site.source.send_files(*arguments, exit_code=6)
    site.source.send_files("--replaces", original["file_id"], *arguments)
    path.write_text("first")
    assert site.source.send_files("--product", "order", path)[0]["file_id"] == original["file_id"]


def test_renamed_replacement_of_an_earlier_version_can_be_resent(fleet):
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    source.binary = get_released_binary("eda05ab")
    operator = start_commanded_fleet(fleet)
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "second", "-", input="other contents")
    query = f"/v1/transfers?tenant={TENANT}&metadata.crossflow.product=order&metadata.crossflow.product_file_count=2"
    for options in "&file_id=first&name=blue", "&file_id=second&name=blue-2&metadata.crossflow.replaces=first":
        assert source.send_request("POST", query + options, b"contents").status == 201
    source.stop()
    source.binary = None
    source.start()
    source.run_client("pause", f"{TENANT}/first")
    source.stop()
    del source.settings["transmit_start"]
    source.start()
    wait_until(lambda: source.send_request("GET", f"/v1/transfers/{TENANT}/second").json["state"] == "conflict")
    operator.run_command("resend", f"{TENANT}/second", "--node", "source", "--file-id", "copy")


def test_resend_accepts_the_copy_that_an_earlier_version_has_made(fleet):
    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    del source.settings["transmit_start"]
    operator = start_commanded_fleet(fleet)
    send_named_member(fleet.nodes["relay-0"], "member", "blue", "first", "--wait")
    send_named_member(source, "member", "blue", "second", "--wait", exit_code=6)
    send_named_member(source, "copy", "blue", "second")  # It lacks crossflow.replaces.
    send_named_member(source, "other", "blue", "third")
    operator.run_command("resend", f"{TENANT}/member", "--node", "source", "--file-id", "copy")
    operator.run_command("resend", f"{TENANT}/member", "--node", "source", "--file-id", "other", exit_code=6)


def test_resent_copy_of_a_changed_member_completes_no_product(fleet):
    def send_member(node, file_id, contents, exit_code=0):
        metadata = "--metadata", "crossflow.product=order", "--metadata", "crossflow.product_file_count=2"
        node.send_files("--wait", "--file-id", file_id, *metadata, "-", input=contents, exit_code=exit_code)

    def deliver_files():
        return run_crossflow("releases", "deliver", "--store", fleet.store_directory, "--tenant", TENANT,
                             "--to", fleet.directory / "inbox").stdout

    configure_commanded_fleet(fleet)
    source = fleet.nodes["source"]
    del source.settings["transmit_start"]
    operator = start_commanded_fleet(fleet)
    (fleet.directory / "inbox").mkdir()
    send_member(fleet.nodes["relay-0"], "blue", "first")
    send_member(source, "blue", "second", exit_code=6)
    operator.run_command("resend", f"{TENANT}/blue", "--node", "source", "--file-id", "copy")
    wait_until(lambda: source.send_request("GET", f"/v1/transfers/{TENANT}/copy").json["state"] == "acknowledged")
    assert "completed" not in deliver_files()
    send_member(source, "red", "third")
    assert "completed" in deliver_files()


def test_replacement_in_an_unknown_product_needs_the_file_count(fleet):
    source = fleet.add_node("source", "satellite")
    source.start()
    arguments = "--product", "order", "--replaces", "lost", "--name", "blue", "-"
    source.send_files(*arguments, input="contents", exit_code=2)
    [first] = source.send_files("--metadata", "crossflow.product_file_count=2", *arguments, input="contents")
    [repeated] = source.send_files(*arguments, input="contents")
    assert first["product_file_count"] == 2 and repeated["file_id"] == first["file_id"]


def test_recovery_procedure_keeps_the_name_and_product_of_a_lost_member(fleet):
    source = fleet.add_node("source", "satellite")
    source.start()
    (fleet.directory / "pass").mkdir()
    for name in "blue", "red":
        (fleet.directory / "pass" / name).write_text(name)
    member = source.send_files("--product", "order", fleet.directory / "pass")[0]
    [step] = re.findall(r"(?s)Send each one that you still have.*?\n\n", (REPOSITORY / "docs/recovery.md").read_text())
    values = {"FILE_ID": member["file_id"], "NAME": member["name"], "PRODUCT": "order",
              "FILE": fleet.directory / member["name"]}
    words = " ".join(re.findall(r"`(?:crossflow send )?(--.*?)`", step)).split()
    [replacement] = source.send_files(*(values.get(word, word) for word in words))
    for key in "name", "product", "product_file_count":
        assert replacement[key] == member[key]
