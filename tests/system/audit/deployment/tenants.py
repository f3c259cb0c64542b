"""What the tenants receive, and the queries of tenants and operators on the ground."""

import base64
import hmac
import json
import os
import random
import re
import shutil
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from audit.deployment.record import Event, has_succeeded
from audit.deployment.senders import Senders, choose_recent
from audit.deployment.site import (GROUND_NODES, TENANT_API_PORT, TENANT_WEIGHTS, TWO_COPY_TENANT, WEBHOOK_PORT,
                                   WEBHOOK_SECRET, Site, get_token, send_tcp_request)
from audit.history import compute_hash, format_key
from minio_server import BUCKET


class Tenants:
    """Each tenant removes what it finds in a directory at once, so that a second publication is visible."""

    def __init__(self, site: Site, senders: Senders) -> None:
        self.site = site
        self.senders = senders
        self.lock = threading.Lock()
        self.received_names: set[str] = set()
        self.pending_objects: dict[str, Any] = {}  # The listed releases of "weather" in the bucket, by path.
        self.inbox_paths: set[str] = set()
        self.listed_releases: list[Any] = []
        self.api_cursors = dict.fromkeys(TENANT_WEIGHTS, "")
        self.refuses_events = True

    def record_copy(self, tenant: str, path: str, content: bytes, key: str | None = None) -> None:
        """`key` is that of a publication in a store. Other copies are deliveries."""
        self.received_names.add(os.path.basename(path))
        self.site.recorder.add_event("copy", tenant=tenant, name=path, sha256=compute_hash(content),
                                     is_delivery=not key, key=key)

    def take_files(self) -> None:
        with self.lock:
            for tenant in "imaging", TWO_COPY_TENANT:
                for directory, subdirectories, names in os.walk(f"{tenant}.inbox"):
                    subdirectories[:] = [name for name in subdirectories if not name.startswith(".")]
                    for path in [Path(directory, name) for name in names if not name.startswith(".")]:
                        self.record_copy(tenant, str(path), path.read_bytes())
                        path.unlink()
            for store in self.site.list_live_stores():
                for release in Path(f"volume-{store.index}/store/weather").glob("*"):
                    taken = release.rename(f"volume-{store.index}/taken")
                    for path in list(taken.iterdir()) or [taken]:  # An empty directory is a partial file.
                        content = path.read_bytes() if path.is_file() else b""
                        self.record_copy("weather", f"{release}/{path.name}", content, f"weather/{release.name}")
                    shutil.rmtree(taken)

    def take_objects(self) -> None:
        for target, release in list(self.pending_objects.items()):
            name = release["name"]
            status, content = self.site.send_bucket_request("GET", quote(target))
            if status == 200 and name not in self.received_names:
                self.record_copy("weather", f"{target}/{name}", content, format_key(release))
            if status == 404 or (status == 200 and self.site.send_bucket_request("DELETE", quote(target))[0] == 204):
                del self.pending_objects[target]

    def list_objects(self, prefix: str) -> list[str] | None:
        """Returns their paths, or None if the server does not answer."""
        keys: list[str] = []
        while True:
            query = urlencode({"list-type": 2, "prefix": prefix} | ({"start-after": keys[-1]} if keys else {}))
            status, body = self.site.send_bucket_request("GET", f"/{BUCKET}?{query}")
            page = re.findall("<Key>(.*?)</Key>", body.decode())
            if status != 200 or not page:
                return [f"/{BUCKET}/{key}" for key in keys] if status == 200 else None
            keys += page

    def read_bucket_inbox(self) -> None:
        """Its tenant removes nothing, so a second delivery has a fallback name."""
        for path in self.list_objects("inbox/") or []:
            status, content = (0, b"") if path in self.inbox_paths else self.site.send_bucket_request("GET", path)
            with self.lock:
                if status == 200 and path not in self.inbox_paths:
                    self.inbox_paths.add(path)
                    self.record_copy("ais", path, content)

    def serve_webhook(self) -> None:
        tenants = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                with suppress(ConnectionError, ValueError):  # The delivery was killed.
                    body = self.rfile.read(int(self.headers["Content-Length"]))
                    self.send_response_only(204 if tenants.record_webhook(self.headers, body) else 500)
                    self.end_headers()

        ThreadingHTTPServer.request_queue_size = 256
        server = ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def record_webhook(self, headers: Any, body: bytes) -> bool:
        """Returns whether the event is accepted, which 3% are not."""
        message = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        digest = hmac.digest(WEBHOOK_SECRET, message, "sha256")
        event, is_accepted = json.loads(body), digest[0] > 7 or not self.refuses_events
        is_signed = headers["webhook-signature"] == f"v1,{base64.b64encode(digest).decode()}"
        self.site.recorder.add_event("webhook", id=headers["webhook-id"], type=event["type"], is_accepted=is_accepted,
                                     data=remove_receipts([event["data"]])[0], is_signed=is_signed)
        return is_accepted

    def record_listing(self, kind: str, *options: str) -> Event:
        result = self.site.run_command("releases", "list", *options)
        self.listed_releases += remove_receipts(result["objects"])
        for release in result["objects"]:
            if release["tenant"] == "weather" and release.get("location", "").startswith("s3:"):
                self.pending_objects[release["location"].removeprefix("s3:/")] = release
        return self.site.recorder.add_event(kind, **result, reader="command")

    def poll_cursor(self) -> bool:
        return has_succeeded(self.record_listing("cursor", "--cursor", "cursor"))

    def poll_tenant_api(self, tenant: str) -> bool:
        """Returns whether the log has ended."""
        start, cursor = time.time(), self.api_cursors[tenant]
        query = urlencode({"tenant": tenant, "order": "log"} | ({"cursor": cursor} if cursor else {}))
        status, body = send_tcp_request(f"127.0.0.1:{TENANT_API_PORT}", "GET", f"/v1/releases?{query}",
                                        Authorization=f"Bearer {get_token(tenant)}")
        page = json.loads(body) if status else {}
        self.api_cursors[tenant] = page.get("cursor", cursor)
        self.site.recorder.add_event("cursor", start, reader=tenant, status=status, has_more=page.get("has_more"),
                                     objects=remove_receipts(page.get("releases", [])), error=page.get("error"))
        return page.get("has_more") is False

    def query_file(self, generator: random.Random) -> None:
        """Half of the queries concern a file whose receipt has arrived."""
        _, file = choose_recent(generator, generator.choice((self.senders.acknowledged, [])) or self.senders.files)
        kind, route = generator.choice((("lookup", "releases"), ("progress", "progress")))
        self.site.record_request(kind, generator.choice(GROUND_NODES), "GET",
                                 f"/v1/{route}/{file['file_id']}?tenant={file['tenant']}", key=format_key(file))

    def query_open_files(self, generator: random.Random) -> None:
        start, node = time.time(), generator.choice(GROUND_NODES)
        status, page = self.site.send_request(node, "GET", "/v1/fleet/transfers?limit=100000")
        if status == 200 and not page["catalog_error"]:
            self.site.recorder.add_event("open_files", start, node=node, satellites=page["satellites"],
                                         keys=list(map(format_key, page["transfers"])))

    def fetch_files(self, *file_ids: str) -> None:
        """Without `file_ids`, fetches all files of the tenant with two copies."""
        output_directory = Path(f"fetched-{threading.get_ident()}")
        result = self.site.run_command("releases", "fetch", "--ca", "keys/ca.crt", "--tenant", TWO_COPY_TENANT,
                                       "--output", output_directory, *file_ids)
        files = [{"name": path.name, "sha256": compute_hash(path.read_bytes())}
                 for path in output_directory.rglob("f*") if path.is_file()]
        shutil.rmtree(output_directory, ignore_errors=True)
        self.site.recorder.add_event("fetch", **result | {"objects": files}, file_ids=file_ids)

    def fetch_recent_file(self, generator: random.Random) -> None:
        file_ids = [item["file_id"] for _, item in self.senders.acknowledged if item["tenant"] == TWO_COPY_TENANT]
        if file_ids:
            self.fetch_files(choose_recent(generator, file_ids))


def remove_receipts(releases: list[Any]) -> list[Any]:
    """They are most of a manifest's bytes. `releases verify` and `fetch` check them."""
    for release in releases:
        release.pop("receipt", None)
    return releases
