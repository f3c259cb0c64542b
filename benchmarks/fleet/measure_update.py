#!/usr/bin/env python3
"""Updates the software of a fleet of real processes under load and faults, first with a version that hangs."""

import argparse
import json
import shlex
import subprocess
import time
from collections import Counter
from typing import Any

from changing_fleet import ChangingFleet, add_fleet_options, run_changing_fleet
from local_fleet import BINARY, LocalFleet
from software_fleet import GOOD_VERSION, HANGING_VERSION, allow_software


def configure_satellites(fleet: LocalFleet) -> None:
    for name, node in fleet.nodes.items():
        if name.startswith("sat-"):
            allow_software(node)


def run_rollout(changing: ChangingFleet, *arguments: str) -> Any:
    """Prints how it has ended, and the most satellites that were active at once."""
    start, max_active_count = time.monotonic(), 0
    success_times: list[float] = []
    command: list[Any] = [BINARY, "fleet", *arguments, "--json", "--no-wait"]
    rollout = json.loads(subprocess.check_output(command, env=changing.operator.environment))
    while rollout["state"] == "running":
        time.sleep(0.5)
        rollout = changing.operator.ground.send_request("GET", f"/v1/fleet/rollouts/{rollout['id']}").json
        max_active_count = max(max_active_count, rollout["counts"]["active"])
        success_times += [time.monotonic() - start] * (rollout["counts"]["succeeded"] - len(success_times))
    errors = Counter(command["error"]["message"] for command in rollout["commands"] if command["state"] == "failed")
    print(f"{shlex.join(arguments[:2])}: {rollout['state']} after {time.monotonic() - start:.0f} s, "
          f"{rollout['counts']}, at most {max_active_count} active, errors: {dict(errors)}", flush=True)
    if success_times:
        print(f"  half had succeeded after {success_times[len(success_times) // 2]:.0f} s, "
              f"90% after {success_times[len(success_times) * 9 // 10]:.0f} s", flush=True)
    return rollout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_fleet_options(parser)
    parser.add_argument("--padding-bytes", type=int, default=0, help="that each version is larger by")
    parser.add_argument("--soak-s", default="5")
    parser.add_argument("--rollback-after-s", default="60")
    options = parser.parse_args()
    limits = "--all", "--soak", options.soak_s, "--rollback-after", options.rollback_after_s
    with run_changing_fleet(options, configure_satellites) as changing, changing.inject_faults():
        for name, contents in ("bad", HANGING_VERSION), ("good", GOOD_VERSION):
            path, start = changing.fleet.directory / name, time.monotonic()
            path.write_text(contents + "#" * options.padding_bytes)
            changing.operator.run_command("upload", "--all", path, timeout=1800)
            print(f"upload {name}: {time.monotonic() - start:.0f} s", flush=True)
        stopped = run_rollout(changing, "activate", "bad", *limits)
        assert stopped["state"] == "stopped" and stopped["counts"]["succeeded"] == 0
        assert stopped["counts"]["failed"] <= stopped["canaries"]
        # A satellite that is killed during its trial rolls back, and the repetition changes only those.
        assert any(run_rollout(changing, "activate", "good", *limits)["state"] == "succeeded" for _ in range(5))
        changing.measure_progress("Reports of the new version", set(changing.satellites),
                                  lambda node: node["version"].endswith("+good"), time.monotonic())


if __name__ == "__main__":
    main()
