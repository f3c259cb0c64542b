"""A consumer that hashes and removes whatever appears in a directory store."""

import shutil
import threading
from pathlib import Path

from audit.history import Event, History, compute_hash


class Tenant:
    def __init__(self, store_directory: Path, history: History) -> None:
        self.store_directory = store_directory
        self.history = history
        self.lock = threading.Lock()

    def take_releases(self) -> None:
        """On return, the history has every file that was released before the call."""
        with self.lock:
            for directory in list(self.store_directory.glob("[!.]*/*")):
                # The rename fixes what is judged: a file that is completed later is recorded as partial.
                taken = directory.rename(self.store_directory.with_name("taken"))
                paths = sorted(path for path in taken.rglob("*") if path.is_file())
                contents = b"".join(path.read_bytes() for path in paths)
                name = "|".join(str(path.relative_to(taken)) for path in paths)
                key = str(directory.relative_to(self.store_directory))
                self.history.append(Event("release", "", "", key, name, compute_hash(contents), len(contents)))
                shutil.rmtree(taken)
