"""Propagates orbits, and converts between coordinate systems. Distances are in kilometres."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray
from sgp4.api import SGP4_ERRORS, SatrecArray
from sgp4.propagation import gstime

from .elements import SGP4_EPOCH_JULIAN_DATE, Constellation, get_epoch, to_sgp4_days
from .inputs import InputError, print_warning

Array = NDArray[np.float64]

EARTH_RADIUS_KM = 6378.137
EARTH_ECCENTRICITY_SQUARED = 6.69437999e-3
STEP_S = 10
# Links are paired from this long before time 0, so that their ages are mixed when the run starts.
WARM_UP_S = 600
MAX_POSITION_COUNT = 50_000_000
# Perturbations move a real orbit by far less than this fraction of its apogee radius.
MAX_APOGEE_RATIO = 1.1


@dataclass(frozen=True)
class Ephemeris:
    names: list[str]
    times_s: Array
    positions: Array
    """Earth-fixed, indexed by step, satellite and axis."""
    normals: Array
    """Unit normals of the orbit planes, in the same frame and order."""

    def get_step(self, time_s: float) -> int:
        return int((time_s - self.times_s[0]) // STEP_S)


def compute_lengths(vectors: Array) -> Array:
    return np.asarray(np.sqrt(np.einsum("...i,...i", vectors, vectors)))


def normalize_vectors(vectors: Array) -> Array:
    return vectors / compute_lengths(vectors)[..., None]


def find_propagation_fault(satellite: Any, start_day: float, run_codes: Array, run_positions: Array) -> str | None:
    """Samples the time from the epoch to the run too, because SGP4 reports no error long after a decay."""
    days = np.linspace(to_sgp4_days(get_epoch(satellite)), start_day, 32)
    codes, _, _ = satellite.sgp4_array(np.full_like(days, SGP4_EPOCH_JULIAN_DATE), days)
    if code := max(codes.max(), run_codes.max()):
        return str(SGP4_ERRORS[code])
    max_radius = compute_lengths(run_positions).max()
    if not max_radius < MAX_APOGEE_RATIO * (1 + satellite.alta) * EARTH_RADIUS_KM:
        return f"its altitude diverges to {max_radius - EARTH_RADIUS_KM:.0f} km"
    return None


def propagate_orbits(constellation: Constellation, start: datetime, end_s: float) -> Ephemeris:
    """Omits, with a warning, each satellite that SGP4 cannot propagate to the end of the run."""
    position_count = int((end_s + WARM_UP_S) / STEP_S * len(constellation))
    if position_count > MAX_POSITION_COUNT:
        raise InputError(
            f"the run needs {position_count} positions (one per satellite every {STEP_S} s),"
            f" the limit is {MAX_POSITION_COUNT}; lower --duration"
        )
    times_s = np.arange(-WARM_UP_S, end_s + 2 * STEP_S, STEP_S, dtype=np.float64)
    days = to_sgp4_days(start) + times_s / 86400
    errors, positions, velocities = SatrecArray(list(constellation.values())).sgp4(
        np.full_like(days, SGP4_EPOCH_JULIAN_DATE), days
    )
    usable_indexes = {}
    for index, (name, satellite) in enumerate(constellation.items()):
        if fault := find_propagation_fault(satellite, days[0], errors[index], positions[index]):
            print_warning(f"{name} is omitted, because SGP4 fails for it by {start.isoformat()}: {fault}")
        else:
            usable_indexes[name] = index
    if not usable_indexes:
        raise InputError(f"SGP4 fails for every satellite by {start.isoformat()}; use newer orbits or another --start")
    positions, velocities = (vectors[list(usable_indexes.values())] for vectors in (positions, velocities))
    normals = normalize_vectors(np.cross(positions, velocities))
    earth_rotation = np.exp([-1j * gstime(SGP4_EPOCH_JULIAN_DATE + day) for day in days])
    for vectors in (positions, normals):
        rotated = (vectors[..., 0] + 1j * vectors[..., 1]) * earth_rotation
        vectors[..., 0], vectors[..., 1] = rotated.real, rotated.imag
    return Ephemeris(list(usable_indexes), times_s, positions.swapaxes(0, 1).copy(), normals.swapaxes(0, 1).copy())


def compute_zenith(latitude_deg: float, longitude_deg: float) -> Array:
    latitude, longitude = np.radians([latitude_deg, longitude_deg])
    return np.array([np.cos(latitude) * np.cos(longitude), np.cos(latitude) * np.sin(longitude), np.sin(latitude)])


def compute_surface_position(zenith: Array) -> Array:
    """Returns the point of the WGS 84 ellipsoid whose outward normal is `zenith`."""
    radius = EARTH_RADIUS_KM / np.sqrt(1 - EARTH_ECCENTRICITY_SQUARED * zenith[2] ** 2)
    return np.asarray(radius * zenith * [1, 1, 1 - EARTH_ECCENTRICITY_SQUARED])


def compute_ground_track(positions: Array) -> tuple[Array, Array]:
    """Returns the geocentric latitudes and the longitudes, in degrees."""
    x, y, z = positions.T
    return np.degrees(np.arctan2(z, np.hypot(x, y))), np.degrees(np.arctan2(y, x))
