"""The HTTP API of one satellite that has no link."""

import hashlib
import os
import re
import signal
import socket
import stat
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from urllib.parse import quote

import pytest
import yaml

from local_fleet import REPOSITORY, TENANT, LocalFleet, Node, create_fleet, find_free_port, wait_until

SUBMIT = f"/v1/transfers?tenant={TENANT}"


@pytest.fixture
def node() -> Iterator[Node]:
    with create_fleet() as fleet:
        satellite = fleet.add_node("source", "satellite", spool_bytes=10_000_000)
        satellite.start()
        yield satellite


def format_upload_header(size: int, extra_header: str = "") -> bytes:
    return f"POST {SUBMIT} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size}\r\n{extra_header}\r\n".encode()


def test_socket_and_state_are_private(node: Node) -> None:
    assert stat.S_IMODE(node.socket_path.stat().st_mode) == 0o600
    assert stat.S_IMODE(node.socket_path.parent.stat().st_mode) == 0o700


@pytest.mark.parametrize("allows_group, expected_mode", [(False, 0o600), (True, 0o660)])
def test_modes_do_not_depend_on_the_umask(fleet: LocalFleet, allows_group: bool, expected_mode: int) -> None:
    node = fleet.add_node("source", "satellite", api={"allow_group": allows_group})
    previous_umask = os.umask(0)
    try:
        node.start()
    finally:
        os.umask(previous_umask)
    assert stat.S_IMODE(node.socket_path.stat().st_mode) == expected_mode
    assert stat.S_IMODE(node.socket_path.parent.stat().st_mode) == 0o700


def test_submission_is_idempotent_across_a_crash(node: Node) -> None:
    file_id = quote("scène 1+2&50%")
    first = node.send_request("POST", f"{SUBMIT}&file_id={file_id}", b"contents")
    assert (first.status, first.json["file_id"]) == (201, "scène 1+2&50%")
    node.stop(signal.SIGKILL)
    node.start()
    repeated = node.send_request("POST", f"{SUBMIT}&file_id={file_id}", b"contents")
    assert (repeated.status, repeated.json["is_duplicate"]) == (200, True)
    assert node.send_request("POST", f"{SUBMIT}&file_id={file_id}", b"other").status == 409
    assert node.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}?timeout_s=0.1").json["wait_reason"] == "no_path"


def test_chunked_body_is_hashed(node: Node) -> None:
    chunks = [bytes([index]) * 70_001 for index in range(30)]
    response = node.send_request("POST", SUBMIT, iter(chunks))
    assert response.json["sha256"] == hashlib.sha256(b"".join(chunks)).hexdigest()


def test_refusal_precedes_the_body(node: Node) -> None:
    assert node.send_request("POST", SUBMIT, bytes(8_000_000)).status == 201
    with node.connect() as connection:
        connection.sendall(format_upload_header(8_000_000, "Expect: 100-continue\r\n"))
        response = connection.recv(4096).decode()
    assert response.startswith("HTTP/1.1 507") and "Retry-After: 1\r\n" in response and "no_space" in response
    assert node.get_report()["intake"]["refused_files"] == 1


def test_truncated_upload_stores_nothing(node: Node) -> None:
    with node.connect() as connection:
        connection.sendall(format_upload_header(1_000_000) + bytes(999_999))
        wait_until(lambda: node.get_report()["spool"]["used_bytes"] > 0)
    wait_until(lambda: node.get_report()["spool"]["used_bytes"] == 0)
    assert node.send_request("GET", "/v1/transfers").json == {"transfers": []}


def test_body_of_undetermined_length_is_not_accepted_as_an_empty_file(node: Node) -> None:
    for version, header in ("1.1", "Transfer-Encoding: identity\r\n"), ("1.1", ""), ("1.0", ""):
        with node.connect() as connection:
            connection.sendall(f"POST {SUBMIT} HTTP/{version}\r\n{header}\r\ncontents".encode())
            response = connection.recv(4096)
        assert response.startswith(b"HTTP/1.1 400") and b"Content-Length" in response
    assert node.get_report()["spool"]["files"] == 0


def test_sigterm_ends_uploads_and_long_polls(node: Node) -> None:
    with node.connect() as upload, node.connect() as poll, node.connect():
        poll.sendall(b"GET /v1/events?timeout_s=300 HTTP/1.1\r\n\r\n")
        upload.sendall(format_upload_header(1_000_000) + bytes(10))
        wait_until(lambda: node.get_report()["spool"]["used_bytes"] > 0)
        assert node.stop() == 0
        assert poll.recv(4096).startswith(b"HTTP/1.1 503")
        assert upload.recv(4096).startswith(b"HTTP/1.1 503")
    assert not node.socket_path.exists()


def test_bad_requests_name_the_cause(node: Node) -> None:
    for method, target, status, cause in [
        ("POST", "/v1/transfers", 400, "tenant"),
        ("POST", "/v1/transfers?tenant=nobody", 400, "nobody"),
        ("POST", f"{SUBMIT}&tenant=again", 400, "twice"),
        ("POST", f"{SUBMIT}&fileid=1", 400, "fileid"),
        ("POST", f"{SUBMIT}&file_id=..%2Fother", 400, "ID"),
        ("POST", f"{SUBMIT}&file_id=%FF%00", 400, "ID"),
        ("POST", f"{SUBMIT}&name=../other", 400, "name"),
        ("POST", f"{SUBMIT}&metadata.site=Orl%E9ans", 400, "UTF-8"),
        ("POST", f"{SUBMIT}&metadata.%E9=1", 400, "UTF-8"),
        ("POST", f"{SUBMIT}&priority=high", 400, "urgent"),
        ("POST", f"{SUBMIT}&metadata.key={'x' * 5000}", 400, "4096"),
        ("POST", f"{SUBMIT}&name={'x' * 40_000}", 400, "32768"),
        ("GET", "/v1/transfers?limit=1001", 400, "1000"),
        ("GET", "/v1/events?timeout_s=nan", 400, "timeout_s"),
        ("GET", f"/v1/transfers/{TENANT}/absent", 404, "absent"),
        ("GET", "/v2", 404, "/v2"),
        ("PUT", "/v1/transfers", 405, "POST"),
    ]:
        response = node.send_request(method, target, b"body")
        assert response.status == status and cause in response.json["error"]["message"], target[:80]
    with node.connect() as connection:
        connection.sendall(b"\x00not http\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")
    assert node.get_report()["spool"]["files"] == 0


def test_connections_beyond_the_limit_are_refused(node: Node) -> None:
    with ExitStack() as stack:
        connections = [stack.enter_context(node.connect()) for _ in range(300)]
        assert connections[-1].recv(4096).startswith(b"HTTP/1.1 503")
    wait_until(node.is_ready)


def test_cursor_of_an_earlier_process_reports_a_gap(node: Node) -> None:
    cursor = node.send_request("GET", "/v1/events?cursor=latest").json["cursor"]
    assert not node.send_request("GET", f"/v1/events?cursor={cursor}").json["has_gap"]
    node.stop()
    node.start()
    assert node.send_request("GET", f"/v1/events?cursor={cursor}&timeout_s=300").json["has_gap"]


def test_openapi_file_matches_the_node(node: Node, fleet: LocalFleet) -> None:
    ground = fleet.add_node("ground", "ground")
    ground.start()
    document = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
    transfer = node.send_request("POST", f"{SUBMIT}&file_id=one", b"").json
    assert set(transfer) == {"is_duplicate", *document["components"]["schemas"]["Transfer"]["properties"]}
    for path, item in document["paths"].items():
        responses = (server.send_request("OPTIONS", re.sub(r"{\w+}", "any", path)) for server in (node, ground))
        response = next(response for response in responses if response.status != 404)
        assert set(response.headers["Allow"].lower().split(", ")) == set(item) - {"parameters"}


def test_tcp_listener_serves_only_metrics(node: Node) -> None:
    address = f"127.0.0.1:{find_free_port(socket.SOCK_STREAM)}"
    node.stop()
    node.settings |= {"api": {"metrics_listen": address}, "tenants": [{"name": 'a"b'}]}
    node.start()
    node.send_request("POST", "/v1/transfers?tenant=a%22b", b"12345")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        assert 'crossflow_spool_tenant_bytes{tenant="a\\"b"} 5' in response.read().decode()
    with pytest.raises(urllib.error.HTTPError, match="404"):
        opener.open(f"http://{address}/v1/transfers")
