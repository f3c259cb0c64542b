"""A tenant's webhook, as a process that can be killed: webhook_receiver.py PORT OUTPUT_PATH S3_ADDRESS.

Before it answers, it records the request, and the SHA-256 that the announced file has at that moment.
"""

import hashlib
import json
import sys
import time
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


def read_location(location: str, s3_address: str) -> bytes | None:
    """Reads a path or a public S3 object. Returns None if it is absent, and raises ConnectionError in an outage."""
    if not location.startswith("s3://"):
        return Path(location).read_bytes() if Path(location).exists() else None
    try:
        with closing(HTTPConnection(s3_address)) as connection:
            connection.request("GET", location.removeprefix("s3:/"))
            response = connection.getresponse()
            if response.status not in (200, 404):
                raise ConnectionError(f"HTTP status {response.status} for {location}")
            return response.read() if response.status == 200 else None
    except HTTPException as error:
        raise ConnectionError(location) from error


def hash_location(location: str, s3_address: str) -> str | None:
    content = read_location(location, s3_address)
    return None if content is None else hashlib.sha256(content).hexdigest()


def serve_webhook(port: str, output_path: str, s3_address: str) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"])).decode()
            record = {name: self.headers[f"webhook-{name}"] for name in ("id", "timestamp", "signature")}
            event = json.loads(body)
            if event["type"] == "file.delivered":
                record["visible_sha256"] = hash_location(event["data"]["location"], s3_address)
            output.write(json.dumps(record | {"body": body, "receive_time": time.time()}).encode() + b"\n")
            self.send_response_only(204)
            self.end_headers()

    ThreadingHTTPServer.request_queue_size = 128
    with open(output_path, "ab", buffering=0) as output:
        ThreadingHTTPServer(("127.0.0.1", int(port)), Handler).serve_forever()


if __name__ == "__main__":
    serve_webhook(*sys.argv[1:])
