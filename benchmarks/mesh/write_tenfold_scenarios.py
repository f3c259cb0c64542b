"""Writes scenarios with ten times the rates and file sizes, as OUTPUT/seedN/NAME (journal/simulated-processors.md).

Satellites and stations have 4 cores. The ground has 20 nodes of 16 cores, and 48 stores of 16 Gbit/s.
`tenfold_burst` adds 1,000 small files a second from 300 tenants to the steady 170 Gbit/s. `tenfold_outage` has the same
burst, and starts in the last 20 s of a ground outage of three hours, whose files are on board unless a spool was full.
"""

import argparse
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from fleet_profiles import PROFILES, Profile, write_csv, write_scenario
from write_scenarios import multiply_rates, multiply_size, replace_rows

GROUND_NODE_COUNT = 20
STORE_COUNT = 48
# The relay buffer and the source rate are such a node's defaults. The intake rate is that of one measured upload.
SETTINGS = f"""backhaul_rate_mbps = 100_000
relay_buffer_bytes = 468_750_000
intake_rate_mbps = 10_400
ground_nodes = {GROUND_NODE_COUNT}
satellite_cores = 4
source_rate_mbps = 6000
station_cores = 4
ground_cores = 16
"""
OUTAGE_END_S = 20
BURST_START_S = 30
BURST_DURATION_S = 40
BURST_FILES_PER_SECOND = 1000
THREE_HOURS_FILE_COUNT = 137_000

BURST_PROFILE = replace(PROFILES["steady"], tenant_count=300, duration_s=90)
TENFOLD_PROFILES = {
    "tenfold_steady": PROFILES["steady"],
    "tenfold_saturated": PROFILES["saturated"],
    "tenfold_burst": BURST_PROFILE,
    "tenfold_outage": replace(BURST_PROFILE, onboard_file_count=THREE_HOURS_FILE_COUNT, drain_s=0, must_drain=False),
}


def add_burst(directory: Path, profile: Profile, seed: int) -> None:
    """The sizes are log-uniform from 10 kB to 2 MB, and the satellites and tenants are uniform."""
    random = np.random.default_rng([seed, 1])
    with (directory / "transfers.csv").open("a") as transfers:
        for index in range(BURST_DURATION_S * BURST_FILES_PER_SECOND):
            satellite = random.integers(profile.plane_count * profile.plane_size)
            transfers.write(
                f"{BURST_START_S + index / BURST_FILES_PER_SECOND:.3f},sat-{satellite:04},"
                f"tenant-{random.integers(profile.tenant_count):02},{round(1e4 * 200 ** random.random())}\n"
            )


def write_tenfold_scenario(directory: Path, seed: int) -> None:
    profile = TENFOLD_PROFILES[directory.name]
    write_scenario(directory, profile, seed)
    replace_rows("links.csv", partial(multiply_rates, 10), directory)
    replace_rows("transfers.csv", partial(multiply_size, 10), directory)
    stores = [[f"store-{index}", 16_000, 50] for index in range(STORE_COUNT)]
    write_csv(directory / "stores.csv", "store rate_mbps sync_ms", stores)
    settings = SETTINGS
    if directory.name in ("tenfold_burst", "tenfold_outage"):
        add_burst(directory, profile, seed)
    if directory.name == "tenfold_outage":
        faults = [[0, f"ground-{index}", "isolate", OUTAGE_END_S] for index in range(GROUND_NODE_COUNT)]
        write_csv(directory / "faults.csv", "at_s node action duration_s", faults)
        settings += "refusal_retry_s = 1000\n"
    with (directory / "scenario.toml").open("a") as settings_file:
        settings_file.write(settings)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("names", nargs="+", choices=TENFOLD_PROFILES)
    options = parser.parse_args()
    for name in options.names:
        write_tenfold_scenario(options.output / f"seed{options.seed}" / name, options.seed)


if __name__ == "__main__":
    main()
