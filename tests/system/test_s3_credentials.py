"""Each source of AWS credentials against a mock on loopback, and the options of a bucket against MinIO."""

import datetime
import json
import os
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs

import pytest
from local_fleet import BINARY, run_crossflow, wait_until
from minio_server import ACCESS_KEY_ID, MINIO_PROGRAM, SECRET_ACCESS_KEY, MinioServer


def make_credentials(key_id, secret="secret", **fields):
    expiry_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
    return {"AccessKeyId": key_id, "SecretAccessKey": secret, "Expiration": expiry_time.isoformat()} | fields


class MockHandler(BaseHTTPRequestHandler):
    """Serves the three credential protocols, and records the identity of each S3 request, which it denies."""

    def make_reply(self):
        form = parse_qs(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode())
        if self.path == "/sts" and form["WebIdentityToken"] == ["a+token"] and form["RoleArn"] == ["arn:role"]:
            fields = make_credentials("web", SessionToken="web-token").items()
            text = "".join(f"<{name}>{value}</{name}>" for name, value in fields)
            for name in "Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse":
                text = f"<{name}>{text}</{name}>"
            return text
        if self.path == "/container" and self.headers["Authorization"] == "a+token":
            return json.dumps(make_credentials("container", Token="container-token"))
        if self.command == "PUT" and self.path == "/latest/api/token":
            return self.headers["X-aws-ec2-metadata-token-ttl-seconds"] and "session"
        if self.headers["X-aws-ec2-metadata-token"] == "session":
            replies = {"": "role\n", "role": json.dumps(make_credentials("instance", Token="instance-token"))}
            return replies[self.path.removeprefix("/latest/meta-data/iam/security-credentials/")]
        if self.path.startswith("/bucket/"):
            key_id = re.search("Credential=([^/]*)", self.headers["Authorization"])[1]
            self.server.identities.add((key_id, self.headers["x-amz-security-token"]))

    def do_GET(self):
        reply = self.make_reply()
        self.send_response_only(200 if reply else 403)
        self.end_headers()
        self.wfile.write((reply or "").encode())

    do_PUT = do_POST = do_GET


@pytest.fixture
def list_releases(tmp_path):
    """Returns a function that runs a command with some variables, and returns its identities and its error."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), MockHandler)
    server.identities = set()
    threading.Thread(target=server.serve_forever, args=[0.01]).start()
    url = f"http://127.0.0.1:{server.server_port}"
    (tmp_path / ".aws").mkdir()
    (tmp_path / "token").write_text("a+token\n")
    (tmp_path / "process output").write_text(json.dumps(make_credentials("process", SessionToken="process-token")))
    (tmp_path / ".aws/credentials").write_text(
        "[file]\naws_access_key_id = file\naws_secret_access_key = secret\naws_session_token = file-token\n"
    )
    (tmp_path / ".aws/config").write_text(
        '[profile process]\ncredential_process = cat "process output"\n'
        "[profile failing]\ncredential_process = false\n"
        "[profile web]\nrole_arn = arn:role\nweb_identity_token_file = token\n"
        "[profile chained]\nrole_arn = arn:role\nsource_profile = file\n"
        "[profile 'two words']\naws_access_key_id = a\naws_secret_access_key = b\n"
        "credential_process: cat process\\ output\n"
        "[profile file]\naws_access_key_id = a\naws_secret_access_key = b\n"
        "[profile sts]\nrole_arn = arn:role\nweb_identity_token_file = token\n"
        f"endpoint_url = {url}\nservices = mock\n"
        f"[services mock]\nsts =\n  endpoint_url = {url}/sts\n"
        "[profile agent]\ncredential_process = sh -c 'cat process*; (while sleep 1; do echo; done) 2>&- &'\n"
        "[profile keyless]\naws_access_key_id =\naws_secret_access_key = b\n"
        "[profile roleless]\nweb_identity_token_file = token\n"
        "[profile unserved]\nservices = absent\n"
        "[profile later]\ncredential_process = echo '{\"Version\": 2}'\n"
    )

    (tmp_path / "utf-16").write_text((tmp_path / ".aws/credentials").read_text(), encoding="utf-16")
    (tmp_path / "default").write_text('[profile default]\ncredential_process = cat "process output"\n')

    def run_command(variables):
        environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "AWS_EC2_METADATA_DISABLED": "true"}
        environment |= {"AWS_ENDPOINT_URL": url, "AWS_EC2_METADATA_SERVICE_ENDPOINT": url}
        environment |= {"AWS_ENDPOINT_URL_STS": f"{url}/sts", "https_proxy": url}
        environment |= {f"AWS_{name}": value.format(url=url) for name, value in variables.items()}
        command = [BINARY, "releases", "list", "--store", "s3://bucket"]
        result = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True, timeout=60)
        return server.identities, result.stderr

    yield run_command
    server.shutdown()
    server.server_close()


CONTAINER = {"CONTAINER_CREDENTIALS_FULL_URI": "{url}/container"}


@pytest.mark.parametrize(
    ("variables", "key_id"),
    [
        ({"ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "s", "SESSION_TOKEN": "key-token", "PROFILE": "file"}, "key"),
        ({"PROFILE": "file"} | CONTAINER, "file"),
        ({"PROFILE": "process"}, "process"),
        ({"PROFILE": "web"}, "web"),
        ({"PROFILE": "agent"}, "process"),
        ({"PROFILE": "file", "SHARED_CREDENTIALS_FILE": "utf-16"}, "file"),
        ({"DEFAULT_PROFILE": "two words"}, "process"),
        ({"CONFIG_FILE": "~/default"} | CONTAINER, "process"),
        ({"PROFILE": "sts", "ENDPOINT_URL": "", "ENDPOINT_URL_STS": ""}, "web"),
        ({"WEB_IDENTITY_TOKEN_FILE": "token", "ROLE_ARN": "arn:role"}, "web"),
        ({"CONTAINER_AUTHORIZATION_TOKEN_FILE": "token"} | CONTAINER, "container"),
        ({"CONTAINER_AUTHORIZATION_TOKEN": "a+token"} | CONTAINER, "container"),
        ({"EC2_METADATA_DISABLED": "false"}, "instance"),
    ],
)
def test_source_provides_the_identity(list_releases, variables, key_id):
    identities, error = list_releases(variables)
    assert identities == {(key_id, f"{key_id}-token")}, error


@pytest.mark.parametrize(
    ("variables", "message"),
    [
        ({}, "needs credentials"),
        ({"EC2_METADATA_DISABLED": ""}, "needs credentials"),
        ({"PROFILE": "misspelled"}, 'profile "misspelled"'),
        ({"PROFILE": "failing"}, "exited with code 1"),
        ({"PROFILE": "chained"} | CONTAINER, "role_arn is not supported"),
        ({"WEB_IDENTITY_TOKEN_FILE": "token"}, "needs AWS_ROLE_ARN"),
        ({"PROFILE": "unserved"}, "needs [services absent]"),
        ({"PROFILE": "later"}, "Version"),
        ({"PROFILE": "keyless"} | CONTAINER, "needs aws_access_key_id"),
        ({"PROFILE": "roleless"} | CONTAINER, "needs role_arn"),
        ({"PROFILE": "misspelled", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "s"}, 'profile "misspelled"'),
        (CONTAINER, "HTTP 403"),
    ],
)
def test_unusable_source_is_named(list_releases, variables, message):
    identities, error = list_releases(variables)
    assert not identities and message in error


@pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="MinIO is not installed; run scripts/install-minio.sh")
def test_node_renews_credentials_for_an_encrypted_locked_virtual_hosted_bucket(fleet, request):
    minio = MinioServer(fleet.directory)
    request.addfinalizer(minio.kill_process)
    minio.start_process(MINIO_DOMAIN="localhost", MINIO_KMS_SECRET_KEY="test-key:" + "A" * 43 + "=")
    assert "200 OK" in minio.send_request("locked", "-X", "PUT", "-H", "x-amz-bucket-object-lock-enabled: true")
    source, ground = fleet.add_chain(), fleet.nodes["ground"]
    output_path = fleet.directory / "credentials.json"
    output_path.write_text(json.dumps(make_credentials("revoked")))
    (fleet.directory / "config").write_text(f"[default]\ncredential_process = cat {output_path}\n")
    ground.settings["store"] = {"locations": ["s3://locked"]}
    ground.environment = minio.client_environment | {
        "AWS_ACCESS_KEY_ID": "",
        "AWS_SECRET_ACCESS_KEY": "",
        "AWS_PROFILE": "default",
        "AWS_CONFIG_FILE": str(fleet.directory / "config"),
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "AWS_ENDPOINT_URL_S3": "http://" + minio.address.replace("127.0.0.1", "localhost"),
        "CROSSFLOW_S3_ADDRESSING_STYLE": "virtual",
        "CROSSFLOW_S3_KMS_KEY_ID": "test-key",
        "CROSSFLOW_S3_OBJECT_LOCK": "GOVERNANCE:2",
        "no_proxy": "*",
    }
    fleet.start_nodes()
    wait_until(lambda: "InvalidAccessKeyId" in ground.get_faults().get("store", ""))
    output_path.write_text(json.dumps(make_credentials(ACCESS_KEY_ID, SECRET_ACCESS_KEY)))
    for size in 1000, 9_000_000:
        source.send_files("--wait", "--file-id", str(size), "-", input="x" * size)

    options = {"env": os.environ | ground.environment | {"CROSSFLOW_STORE": "s3://locked"}, "cwd": fleet.directory}
    assert run_crossflow("releases", "verify", "--ca", "keys/ca.crt", **options).stdout.count(": OK") == 2
    for line in run_crossflow("releases", "list", "--json", **options).stdout.splitlines():
        headers = minio.send_request("locked/" + json.loads(line)["path"], "--head").lower()
        assert "encryption: aws:kms" in headers and "test-key" in headers and "lock-mode: governance" in headers
