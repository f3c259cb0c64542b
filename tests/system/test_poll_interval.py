"""A long poll_interval_ms must not leave the links idle."""

import os
import time

from local_fleet import wait_until


def test_longest_poll_interval_fills_a_link(fleet):
    source = fleet.add_chain(rate_mbps=2)
    source.settings["poll_interval_ms"] = 100
    fleet.start_nodes()
    path = fleet.directory / "scene.raw"
    path.write_bytes(os.urandom(9_000_000))
    source.send_files(path)

    def measure_mbps() -> float:
        start_time = time.monotonic()
        initial_bytes = source.get_report()["ports"][0]["sent_bytes"]
        time.sleep(1)
        return (source.get_report()["ports"][0]["sent_bytes"] - initial_bytes) * 8e-6 / (time.monotonic() - start_time)

    wait_until(lambda: measure_mbps() > 1.6, timeout_s=30)
