"""No request can exhaust a node's memory, block its API, or have a part of a file released."""

import base64
import contextlib
import fcntl
import hashlib
import os
import signal
import socket
import struct
import termios
from collections.abc import Iterator

import pytest

from local_fleet import TENANT, LocalFleet, Node, wait_until
from watching import list_transfers

NODE_REQUEST = b"GET /v1/node HTTP/1.1\r\n\r\n"


@pytest.fixture
def source(fleet: LocalFleet) -> Node:
    node = fleet.add_node("source", "satellite")
    node.start()
    return node


def count_unread_bytes(connection: socket.socket) -> int:
    return int(struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0])


@contextlib.contextmanager
def attach_lingering_sockets(source: Node, count: int) -> Iterator[socket.socket]:
    """Yields a connection whose request has the last references to sockets that block close() for an hour."""
    assert source.process
    with socket.create_server(("127.0.0.1", 0)) as listener:
        attached_sockets = [socket.create_connection(listener.getsockname()) for _ in range(count)]
        for attached in attached_sockets:
            with contextlib.suppress(BlockingIOError):
                while True:
                    attached.send(bytes(1 << 16), socket.MSG_DONTWAIT)
            attached.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
        source.process.send_signal(signal.SIGSTOP)
        os.waitpid(source.process.pid, os.WUNTRACED)
        with source.connect() as connection:
            socket.send_fds(connection, [NODE_REQUEST], [attached.fileno() for attached in attached_sockets])
            for attached in attached_sockets:
                attached.close()
            source.process.send_signal(signal.SIGCONT)
            yield connection


def test_header_limit_counts_fields_that_arrive_separately(source: Node) -> None:
    with source.connect() as connection:
        connection.sendall(b"GET /v1/node HTTP/1.1\r\nX")
        for _ in range(2):
            wait_until(lambda: count_unread_bytes(connection) == 0)
            connection.sendall(b"-Padding: " + b"a" * 20_000 + b"\r\nX")
        wait_until(lambda: count_unread_bytes(connection) == 0)
        with contextlib.suppress(BrokenPipeError):
            connection.sendall(b"-Padding: a\r\n\r\n")
        assert b"exceeds 32768 bytes" in connection.recv(4096)


@pytest.mark.parametrize("socket_count", [1, 2])
def test_attached_socket_does_not_block_the_shutdown(source: Node, socket_count: int) -> None:
    with attach_lingering_sockets(source, socket_count) as connection:
        wait_until(lambda: count_unread_bytes(connection) == 0)
        assert source.stop() == 0


def test_refused_connection_with_an_attached_socket_does_not_block_others(source: Node) -> None:
    with contextlib.ExitStack() as stack:
        for _ in range(256):
            stack.enter_context(source.connect())
        with attach_lingering_sockets(source, 1) as connection:
            assert connection.recv(4096).startswith(b"HTTP/1.1 503")
            stack.close()
            wait_until(source.is_ready)


@pytest.mark.parametrize("field", ["Content-Range: bytes 6-9/10", "Content-Encoding: gzip",
                                   "Content-Encoding: identity\r\nContent-Encoding: gzip",
                                   "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==",
                                   "Transfer-Encoding: gzip, chunked", "Content-Type: multipart/form-data; boundary=x"])
def test_partial_or_encoded_body_is_refused(source: Node, field: str) -> None:
    body = "\r\n4\r\ntail\r\n0\r\n\r\n" if "chunked" in field else "Content-Length: 4\r\n\r\ntail"
    with source.connect() as connection:
        connection.sendall(f"POST /v1/transfers?tenant={TENANT} HTTP/1.1\r\n{field}\r\n{body}".encode())
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")
    assert list_transfers(source) == []


@pytest.mark.parametrize("size", [0, 3_000_000])
def test_body_with_its_content_md5_is_accepted(source: Node, size: int) -> None:
    body = os.urandom(size)
    fields = f"Content-MD5: {base64.b64encode(hashlib.md5(body).digest()).decode()}\r\nContent-Length: {size}\r\n"
    with source.connect() as connection:
        connection.sendall(f"POST /v1/transfers?tenant={TENANT} HTTP/1.1\r\n{fields}\r\n".encode() + body)
        assert connection.recv(4096).startswith(b"HTTP/1.1 201")


def test_user_has_a_limit_of_unread_listings(source: Node) -> None:
    name = "/".join(["n" * 199] * 5)
    for _ in range(500):  # The listing must exceed the socket's buffer.
        assert source.send_request("POST", f"/v1/transfers?tenant={TENANT}&name={name}", b"x").status == 201
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            connection = stack.enter_context(source.connect())
            connection.sendall(b"GET /v1/transfers HTTP/1.1\r\n\r\n")
            assert connection.recv(12) == b"HTTP/1.1 200"
        assert source.send_request("GET", "/v1/transfers").status == 503
        assert source.is_ready()
    assert len(list_transfers(source)) == 500
