#!/usr/bin/env python3
"""Replaces the CA of a loaded fleet of real processes, while satellites are killed, cut off and lose their documents.

Some satellites are out of contact through all three steps. Times run until the ground's telemetry shows the step.
"""

import argparse
import random
import time

from changing_fleet import add_fleet_options, run_changing_fleet, set_isolated
from local_fleet import run_crossflow


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_fleet_options(parser)
    parser.add_argument("--absent", type=int, default=12, help="satellites that miss all three steps")
    parser.add_argument("--pause-s", type=float, default=10, help="before each step")
    options = parser.parse_args()
    with run_changing_fleet(options) as changing:
        absent_names = set(random.Random(options.seed).sample(sorted(changing.satellites), options.absent))
        present_names = set(changing.fleet.nodes) - absent_names
        rotated_name = min(changing.satellites.keys() - absent_names)
        changing.spared_names = absent_names | {rotated_name}
        for name in absent_names:
            set_isolated(changing.satellites[name], True)
        with changing.inject_faults(("isolation", "kill", "kill with lost documents")):
            for step, reported_step in ("stage", "staged"), ("switch", "switched"), ("retire", "retired"):
                time.sleep(options.pause_s)
                start = time.monotonic()
                run_crossflow("keys", "rotate-ca", step, env=changing.operator.environment)
                changing.measure_progress(step, present_names, lambda node: node["ca_step"] == reported_step, start)
            print(changing.operator.run_command("rotate-key", rotated_name).stdout, end="")
        assert all(changing.list_nodes()[name]["ca_step"] == "original" for name in absent_names)
        start = time.monotonic()
        for name in absent_names:
            set_isolated(changing.satellites[name], False)
        changing.measure_progress("return", absent_names, lambda node: node["ca_step"] == "retired", start)
        changing.measure_progress("all", set(changing.fleet.nodes), lambda node: node["ca_step"] == "retired", start)


if __name__ == "__main__":
    main()
