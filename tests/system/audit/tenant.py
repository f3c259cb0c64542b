"""A consumer that hashes and removes whatever appears in the directory stores."""

import shutil
import threading
from pathlib import Path

from audit.history import Event, History, compute_hash


class Tenant:
    def __init__(self, store_directories: list[Path], history: History) -> None:
        self.store_directories = store_directories
        self.history = history
        self.lock = threading.Lock()

    def format_store_options(self) -> list[str]:
        return [f"--store={directory}" for directory in self.store_directories]

    def take_releases(self) -> None:
        """On return, the history has every file that was released before the call."""
        with self.lock:
            for directory in [path for store in self.store_directories for path in store.glob("[!.]*/*")]:
                # The rename fixes what is judged: a file that is completed later is recorded as partial.
                taken = directory.rename(directory.parents[1].with_name("taken"))
                paths = sorted(path for path in taken.rglob("*") if path.is_file())
                contents = b"".join(path.read_bytes() for path in paths)
                name = "|".join(str(path.relative_to(taken)) for path in paths)
                key = str(directory.relative_to(directory.parents[1]))
                self.history.append(Event("release", "", "", key, name, compute_hash(contents), len(contents)))
                shutil.rmtree(taken)
