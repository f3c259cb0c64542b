"""Lets a test act between two requests of one client."""

import select
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from local_fleet import Node


@contextmanager
def intercept_requests(node: Node, pattern: bytes, callback: Callable[[], object]) -> Iterator[Path]:
    """Yields the socket of a proxy for `node`, which calls `callback` before it forwards data containing `pattern`."""

    class ProxyHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with node.connect() as upstream:
                while True:
                    readable = select.select([self.request, upstream], [], [])[0][0]
                    if not (data := readable.recv(1 << 16)):
                        return
                    if pattern in data:
                        callback()
                    (self.request if readable is upstream else upstream).sendall(data)

    proxy_path = node.log_path.with_name("proxy.sock")
    with socketserver.ThreadingUnixStreamServer(str(proxy_path), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy_path
        finally:
            proxy.shutdown()
