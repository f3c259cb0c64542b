"""Serves and operates `crossflow fleet page` in tests."""

import json
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingUnixStreamServer
from typing import Any

from browser import Browser
from local_fleet import BINARY, TIMEOUT_S, wait_until


@contextmanager
def serve_page(socket_path: Path, *arguments: str | Path) -> Iterator[str]:
    """Yields the printed URL."""
    command: list[str | Path] = [BINARY, "fleet", "page", "-s", socket_path, "--listen", "127.0.0.1:0", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout.readline().split()[-1]
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.kill()


@contextmanager
def serve_ground_api(socket_path: Path, responses: dict[str, Any]) -> Iterator[None]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = json.dumps(responses[self.path.partition("?")[0]]).encode()
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    with ThreadingUnixStreamServer(str(socket_path), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def submit_command(browser: Browser, action: str, **fields: str) -> None:
    browser.fill_field("#command-action", action)
    for name, value in fields.items():
        browser.fill_field(f"#command-form [name={name}]", value)
    browser.click_button("command-form", "Sign and send")
    if action in ("cancel", "set", "watch", "activate", "roll-back", "remove-upload"):
        browser.driver.switch_to.alert.accept()
    wait_until(lambda: "Sending" not in browser.get_text("command-note"))
