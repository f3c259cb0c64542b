#!/usr/bin/env python3
"""Submits one file to a Crossflow node and waits for the ground's receipt."""

import argparse
import http.client
import json
import socket
import sys
import uuid
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode


def send_request(socket_path: str, method: str, target: str, body_path: Path | None = None) -> Any:
    """Returns the response's JSON, or exits with the node's error message."""
    with closing(http.client.HTTPConnection("localhost", blocksize=1 << 20)) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(socket_path)
        if body_path is None:
            connection.request(method, target)
        else:
            with body_path.open("rb") as body:
                try:
                    connection.request(method, target, body, {"Content-Length": str(body_path.stat().st_size)})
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
    arguments = parser.parse_args()

    file_id = uuid.uuid4().hex  # Repeating the submission with this ID is safe.
    query = urlencode({"tenant": arguments.tenant, "file_id": file_id, "name": arguments.file.name})
    transfer = send_request(arguments.socket, "POST", f"/v1/transfers?{query}", arguments.file)
    status_target = f"/v1/transfers/{quote(arguments.tenant)}/{file_id}?timeout_s=60"
    while transfer["finished_time"] is None:
        transfer = send_request(arguments.socket, "GET", status_target)
    print(transfer["state"], file_id)
    sys.exit(0 if transfer["state"] == "acknowledged" else 1)


if __name__ == "__main__":
    main()
