"""Background loops whose exceptions reach the caller."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

# Runs until its argument is set.
Loop = Callable[[threading.Event], None]


def make_loop(operation: Callable[[], object], interval_s: float) -> Loop:
    def run_loop(stop: threading.Event) -> None:
        while not stop.wait(interval_s):
            operation()

    return run_loop


@contextmanager
def run_loops(loops: Sequence[Loop]) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor(max(len(loops), 1)) as executor:
        futures = [executor.submit(loop, stop) for loop in loops]
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()
