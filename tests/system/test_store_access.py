"""What a tenant can and cannot do in a delivery store after `crossflow tenant grant`."""

import json
import os
import shutil
import subprocess
from datetime import UTC, datetime
from pathlib import Path
from xml.etree import ElementTree

import pytest
from catalog_access import find_sqlite_path
from local_fleet import BINARY, TENANT, LocalFleet, create_fleet, run_crossflow, wait_until
from minio_server import ACCESS_KEY_ID, BUCKET, MINIO_PROGRAM, SECRET_ACCESS_KEY, MinioServer

pytestmark = pytest.mark.skipif(
    subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0, reason="needs root"
)

OTHER_TENANT = "weather"
USER_ID = 23003


def deliver_files(fleet: LocalFleet, file_id: str) -> None:
    for tenant in TENANT, OTHER_TENANT:
        arguments = ("--tenant", tenant, "--wait", "--file-id", file_id, "--name", "pass/image", "-")
        fleet.nodes["source"].run_client("send", *arguments, input="pixels")


def grant_access(fleet: LocalFleet, store: str | Path) -> tuple[str, int]:
    """Runs the command on a private copy of the user database. Returns its output and the ID of the tenant's group."""
    directory = fleet.directory / "etc"
    if not directory.exists():
        directory.mkdir()
        (directory / "passwd").write_text(f"root:x:0:0:::\nalice:x:{USER_ID}:{USER_ID}:::\n")
        (directory / "group").write_text("root:x:0:\n")
    command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc && exec "$@"', directory]
    command += [BINARY, "tenant", "grant", TENANT, "alice", "--store", store]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    return output, int((directory / "group").read_text().splitlines()[-1].split(":")[2])


def test_tenant_reaches_only_its_own_files_in_a_directory(fleet: LocalFleet) -> None:
    fleet.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
    fleet.start_nodes()
    fleet.directory.chmod(0o755)
    for path in BINARY, fleet.directory / "keys/ca.crt":
        shutil.copy(path, fleet.directory)

    def run_as_user(command: str, group_id: int) -> subprocess.CompletedProcess[str]:
        identity = {"user": USER_ID, "group": USER_ID, "extra_groups": [group_id]}
        return subprocess.run(command, shell=True, cwd=fleet.directory, capture_output=True, text=True, **identity)

    deliver_files(fleet, "old")
    assert run_as_user(f"cat store/{TENANT}/old/pass/image", os.getgid()).returncode != 0
    (fleet.store_directory / TENANT / "link").symlink_to(fleet.store_directory / OTHER_TENANT)
    (fleet.store_directory / ".crossflow/log" / OTHER_TENANT).mkdir(0o700, parents=True)  # As its own grant does.
    grant_access(fleet, fleet.store_directory)
    _, group_id = grant_access(fleet, fleet.store_directory)
    deliver_files(fleet, "new")

    result = run_as_user(f"./{BINARY.name} releases verify --store store --ca ca.crt --tenant {TENANT}", group_id)
    assert (result.returncode, result.stdout.count("OK")) == (0, 2), result.stderr
    list_log = f"./{BINARY.name} releases list --store store --json --since 1h --tenant"
    assert len(run_as_user(f"{list_log} {TENANT}", group_id).stdout.splitlines()) == 2
    for command in [
        f"{list_log} {OTHER_TENANT}",
        f"cat store/{OTHER_TENANT}/new/pass/image",
        f"cat store/{TENANT}/link/old/pass/image",
        f"cat store/.crossflow/log/{OTHER_TENANT}/head",
        f"rm -f store/.crossflow/log/{TENANT}/head",
        f"echo >> store/.crossflow/log/{TENANT}/head",
        f"ls store/.crossflow/staging/{TENANT}/.",
        "ls store/.crossflow/journal",
        f"mv store/{TENANT} store/renamed",
        f"cat {find_sqlite_path(fleet) or 'keys/ca.key'}",
        "cat keys/ground.key",
        "ls ground/scratch",
    ]:
        assert "Permission denied" in run_as_user(command, group_id).stderr, command
    assert run_as_user(f"rm -r store/{TENANT}/old store/{TENANT}/new", group_id).returncode == 0


@pytest.mark.parametrize("directory", [".crossflow/staging", TENANT])
def test_access_outlasts_the_removal_of_a_directory(fleet: LocalFleet, directory: str) -> None:
    fleet.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
    fleet.start_nodes()
    fleet.directory.chmod(0o755)
    deliver_files(fleet, "old")
    _, group_id = grant_access(fleet, fleet.store_directory)
    shutil.rmtree(fleet.store_directory / directory)
    deliver_files(fleet, "new")
    command = f"cat {TENANT}/new/pass/image && rm -r {TENANT}/new"
    subprocess.run(command, shell=True, check=True, cwd=fleet.store_directory, user=USER_ID, group=group_id)


def test_records_of_a_delivery_by_root_belong_to_the_owner_of_the_store(fleet: LocalFleet) -> None:
    fleet.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
    fleet.start_nodes()
    deliver_files(fleet, "scene")
    fleet.nodes["ground"].stop()
    subprocess.run(["chown", "-R", str(USER_ID), fleet.store_directory], check=True)
    destination = fleet.directory / "inbox"
    destination.mkdir()
    run_crossflow("releases", "deliver", "--store", fleet.store_directory, "--tenant", TENANT, "--to", destination)
    assert {path.stat().st_uid for path in fleet.store_directory.rglob("*") if path.is_dir()} == {USER_ID}


@pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="run scripts/install-minio.sh")
def test_printed_policy_confines_a_tenant_on_minio(fleet: LocalFleet, request: pytest.FixtureRequest) -> None:
    server = MinioServer(fleet.directory)
    request.addfinalizer(server.kill_process)
    server.start_process()
    store = f"s3://{BUCKET}/site"
    fleet.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
    fleet.nodes["ground"].settings["store"] = {"locations": [store]}
    fleet.nodes["ground"].environment = server.client_environment
    fleet.start_nodes()
    deliver_files(fleet, "scene")

    policy = json.dumps(json.JSONDecoder().raw_decode(grant_access(fleet, store)[0])[0])
    curl = ["curl", "--silent", "--noproxy", "*"]
    command = [*curl, "--aws-sigv4", "aws:amz:us-east-1:sts", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    command += ["--data", "Action=AssumeRole&Version=2011-06-15", "--data-urlencode", f"Policy={policy}"]
    reply = ElementTree.fromstring(subprocess.check_output([*command, f"http://{server.address}/"]))
    tags = ("AccessKeyId", "SecretAccessKey", "SessionToken")
    key_id, secret, token = (reply.findtext(".//{*}" + tag) for tag in tags)
    operator = os.environ | server.client_environment
    tenant = operator | {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": token}

    def get_status(method: str, key: str) -> str:
        command = [*curl, "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{key_id}:{secret}", "--request", method]
        command += ["--header", f"x-amz-security-token: {token}", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["--write-out", "%{http_code}", f"http://{server.address}/{BUCKET}/{key}"]
        return subprocess.check_output(command, text=True)[-3:]

    verify = ("releases", "verify", "--store", store, "--ca", fleet.directory / "keys/ca.crt", "--tenant")
    assert "OK" in run_crossflow(*verify, TENANT, env=tenant).stdout
    assert "AccessDenied" in run_crossflow(*verify, OTHER_TENANT, env=tenant, exit_code=1).stderr
    list_log = ("releases", "list", "--store", store, "--since", "1h", "--tenant")
    assert "scene" in run_crossflow(*list_log, TENANT, env=tenant).stdout
    assert "AccessDenied" in run_crossflow(*list_log, OTHER_TENANT, env=tenant, exit_code=1).stderr
    listing = run_crossflow("releases", "list", "--json", "--store", store, env=operator).stdout
    keys = {manifest["tenant"]: "site/" + manifest["path"] for manifest in map(json.loads, listing.splitlines())}
    assert get_status("GET", "") == get_status("GET", keys[OTHER_TENANT]) == "403"
    assert get_status("DELETE", f"site/.crossflow/log/{TENANT}/head") == "403"
    assert get_status("DELETE", keys[TENANT]) == "204"

    list_new = (*list_log, TENANT, "--json", "--cursor", fleet.directory / "cursor")
    assert "scene" in run_crossflow(*list_new, env=tenant).stdout
    fleet.nodes["ground"].stop()
    command = [*curl, "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", "DELETE"]
    subprocess.run([*command, f"http://{server.address}/{BUCKET}/site/.crossflow/log/{TENANT}/head"], check=True)
    assert run_crossflow(*list_new, env=tenant).stdout == ""
    fleet.start_nodes()
    wait_until(lambda: "scene" in run_crossflow(*list_log, TENANT, env=tenant).stdout)
    assert run_crossflow(*list_new, env=tenant).stdout == ""  # The absent head has not reset the cursor.

    if fleet.catalog == "sqlite":  # As on the operator's workstation.
        fleet.nodes["ground"].stop()
        fleet.get_catalog_path().rename(fleet.directory / "other-machine")
        assert "OK" in run_crossflow(*verify, OTHER_TENANT, env=operator).stdout


def test_printed_policy_follows_the_region_and_the_key(fleet: LocalFleet, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("AWS_REGION", "us-gov-west-1")
    monkeypatch.setenv("CROSSFLOW_S3_KMS_KEY_ID", "alias/imagery")
    statements = json.JSONDecoder().raw_decode(grant_access(fleet, "s3://imagery")[0])[0]["Statement"]
    resources = {statement["Action"]: statement["Resource"] for statement in statements}
    assert resources["s3:ListBucket"] == "arn:aws-us-gov:s3:::imagery"
    assert resources["kms:Decrypt"] == "arn:aws-us-gov:kms:us-gov-west-1:*:key/*"
    assert statements[-1]["Condition"]["ForAnyValue:StringEquals"] == {"kms:ResourceAliases": "alias/imagery"}


def test_tenant_gets_the_answers_of_the_operator_from_the_store_alone(fleet: LocalFleet) -> None:
    source, ground = fleet.add_chain(), fleet.nodes["ground"]
    fleet.start_nodes()
    fleet.directory.chmod(0o755)
    work_directory = fleet.directory / "work"
    work_directory.mkdir()
    os.chown(work_directory, USER_ID, -1)
    for path in BINARY, fleet.directory / "keys/ca.crt":
        shutil.copy(path, work_directory)
    options = "--json", "--store", fleet.store_directory, "--tenant", TENANT

    def send_files(batch: str, file_count: int) -> list[str]:
        (fleet.directory / batch).mkdir()
        for index in range(file_count):
            (fleet.directory / batch / str(index)).write_text(batch)
        transfers = source.send_files("--wait", "--metadata", f"batch={batch}", fleet.directory / batch)
        return sorted({transfer["file_id"] for transfer in transfers})

    def run_as_tenant(*arguments: str, exit_code: int = 0) -> str:
        result = subprocess.run([f"./{BINARY.name}", *arguments, *options], cwd=work_directory, capture_output=True,
                                text=True, user=USER_ID, group=group_id)
        assert result.returncode == exit_code, result.stderr
        return result.stdout

    def list_new_ids() -> list[str]:
        lines = run_as_tenant("releases", "list", "--cursor", "cursor").splitlines()
        return sorted(json.loads(line)["file_id"] for line in lines)

    first_ids = send_files("first", 300)
    _, group_id = grant_access(fleet, fleet.store_directory)
    head_path = fleet.store_directory / ".crossflow/log" / TENANT / "head"
    wait_until(head_path.exists)
    assert list_new_ids() == first_ids
    middle_time = datetime.now(UTC).isoformat()
    second_ids = send_files("second", 100)
    ground.stop()
    assert list_new_ids() == second_ids and list_new_ids() == []
    for arguments in [[], ["--since", middle_time], ["--until", middle_time], ["--metadata", "batch=second"],
                      [first_ids[0], second_ids[0]]]:
        expected_output = run_crossflow("releases", "list", *arguments, *options).stdout
        assert expected_output and run_as_tenant("releases", "list", *arguments) == expected_output
    expected_usage = json.loads(run_crossflow("usage", "--since", middle_time, *options).stdout)
    assert json.loads(run_as_tenant("usage", "--since", middle_time)) == expected_usage | {"entitled_bytes": None}
    run_as_tenant("releases", "list", "unknown", exit_code=5)
    run_as_tenant("releases", "fetch", "--ca", "ca.crt", "--output", "output")
    assert len(os.listdir(work_directory / "output" / TENANT)) == 400

    head_path.with_name("1").write_text("damaged")
    run_as_tenant("releases", "list", exit_code=1)
    head_path.unlink()
    run_as_tenant("releases", "list", exit_code=4)
    ground.start()
    wait_until(head_path.exists)
    assert len(run_as_tenant("releases", "list").splitlines()) == 400 and list_new_ids() == []


def test_store_of_another_fleet_gets_no_log_of_a_tenant_with_the_same_name(fleet: LocalFleet) -> None:
    with create_fleet() as other_fleet:
        for created in fleet, other_fleet:
            created.add_chain().settings["tenants"].append({"name": OTHER_TENANT})
            created.start_nodes()
            deliver_files(created, "own" if created is fleet else "foreign")
        other_fleet.nodes["ground"].stop()
        grant_access(other_fleet, other_fleet.store_directory)
        fleet.store_directory.rename(fleet.directory / "unmounted")
        fleet.store_directory.symlink_to(other_fleet.store_directory)
        head_path = other_fleet.store_directory / ".crossflow/log" / TENANT / "head"
        wait_until(lambda: head_path.exists() or "another fleet" in fleet.nodes["ground"].log_path.read_text())
        assert not head_path.exists()
