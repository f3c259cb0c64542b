#!/usr/bin/env python3
"""Submits one file to a Crossflow node and waits for the ground's receipt."""

import argparse
import http.client
import json
import os
import socket
import sys
import uuid
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import quote, urlencode


def get_version(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def read_chunks(file: BinaryIO, status: os.stat_result) -> Iterator[bytes]:
    """Exits if the file no longer matches `status`. The node then discards the incomplete body."""
    while True:
        chunk = file.read(1 << 20)
        is_incomplete = not chunk and file.tell() < status.st_size
        if is_incomplete or get_version(os.fstat(file.fileno())) != get_version(status):
            sys.exit(f"{file.name} changed while it was read")
        if not chunk:
            return
        yield chunk
        if file.tell() == status.st_size:
            return


def send_request(socket_path: str, method: str, target: str, body_path: Path | None = None) -> Any:
    """Returns the response's JSON, or exits with the node's error message."""
    with closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(socket_path)
        if body_path is None:
            connection.request(method, target)
        else:
            with body_path.open("rb") as body:
                status = os.fstat(body.fileno())
                # A file of /proc reports a size of 0. Without the header, the body is chunked.
                headers = {"Content-Length": str(status.st_size)} if status.st_size else {}
                try:
                    connection.request(method, target, read_chunks(body, status), headers)
                except BrokenPipeError:
                    pass  # The node has refused the file, and its response gives the reason.
        result = json.load(connection.getresponse())
    if "error" in result:
        sys.exit(result["error"]["message"])
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket")
    parser.add_argument("tenant")
    parser.add_argument("file", type=Path)
    parser.add_argument("--priority", default="normal", help="bulk, normal or urgent")
    parser.add_argument("--evictable", action="store_const", const="true", help="may yield to a higher priority")
    parser.add_argument("--expire", help="a duration such as 48h, or a time")
    arguments = parser.parse_args()
    if not arguments.file.is_file():
        parser.error(f"{arguments.file} is not a regular file")

    file_id = uuid.uuid4().hex  # Repeating the submission with this ID is safe.
    options = {key: vars(arguments)[key] for key in ("tenant", "priority", "evictable", "expire")}
    parameters = options | {"file_id": file_id, "name": arguments.file.name}
    query = urlencode({key: value for key, value in parameters.items() if value is not None})
    transfer = send_request(arguments.socket, "POST", f"/v1/transfers?{query}", arguments.file)
    status_target = f"/v1/transfers/{quote(arguments.tenant)}/{file_id}?timeout_s=60"
    while transfer["finished_time"] is None:
        transfer = send_request(arguments.socket, "GET", status_target)
    print(transfer["state"], file_id)
    sys.exit(0 if transfer["state"] == "acknowledged" else 1)


if __name__ == "__main__":
    main()
