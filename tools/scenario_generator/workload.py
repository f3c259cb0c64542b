"""Draws a skewed imaging workload."""

from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np

from .geometry import Ephemeris
from .inputs import InputError

# Thumbnails, scenes and strips: the probability, and the bounds of a log-uniform size in bytes.
SIZE_CLASSES = np.array([(0.5, 2e5, 8e6), (0.47, 5e7, 5e8), (0.03, 1e9, 5e9)])
IMAGING_SATELLITE_FRACTION = 0.15
IMAGING_FILE_FRACTION = 0.8
MAX_TRANSFER_COUNT = 2_000_000


@dataclass(frozen=True)
class WorkloadOptions:
    tenant_names: list[str]
    arrival_gbps: float
    onboard_file_count: int
    duration_s: float


class TransferRow(NamedTuple):
    """A row of transfers.csv."""

    start_s: float
    node: str
    tenant: str
    size_bytes: int


def draw_transfers(ephemeris: Ephemeris, options: WorkloadOptions, random: np.random.Generator) -> list[TransferRow]:
    """Tenants follow Zipf's law, and most files start on the satellites that are then nearest to one region."""
    probabilities, min_sizes, max_sizes = SIZE_CLASSES.T
    mean_size = probabilities @ ((max_sizes - min_sizes) / np.log(max_sizes / min_sizes))
    arrival_count = round(options.arrival_gbps * 125e6 * options.duration_s / mean_size)
    count = options.onboard_file_count + arrival_count
    if count > MAX_TRANSFER_COUNT:
        raise InputError(f"the workload has {count} files, the limit is {MAX_TRANSFER_COUNT}; lower --arrival-gbps")
    region = random.normal(size=3)

    @cache
    def find_imaging_satellites(step: int) -> list[str]:
        order = np.argsort(-ephemeris.positions[step] @ region)
        return [ephemeris.names[index] for index in order[:max(1, round(len(order) * IMAGING_SATELLITE_FRACTION))]]

    arrival_times = np.sort(random.integers(int(options.duration_s * 1000), size=arrival_count)) / 1000
    classes = random.choice(len(SIZE_CLASSES), size=count, p=probabilities)
    sizes = np.exp(random.uniform(np.log(min_sizes[classes]), np.log(max_sizes[classes])))
    popularity = 1 / np.arange(1, len(options.tenant_names) + 1)
    tenants = random.choice(options.tenant_names, size=count, p=popularity / popularity.sum())
    rows = []
    for start_s, tenant, size in zip([0.0] * options.onboard_file_count + arrival_times.tolist(), tenants, sizes):
        is_imaging = random.random() < IMAGING_FILE_FRACTION
        names = find_imaging_satellites(ephemeris.get_step(start_s)) if is_imaging else ephemeris.names
        rows.append(TransferRow(start_s, names[random.integers(len(names))], tenant, int(size)))
    return rows
