"""Propagates orbits, and converts between coordinate systems. Distances are in kilometres."""

from dataclasses import dataclass
from datetime import datetime

import numpy as np
from numpy.typing import NDArray
from sgp4.api import SGP4_ERRORS, SatrecArray
from sgp4.propagation import gstime

from .elements import SGP4_EPOCH_JULIAN_DATE, Constellation, to_sgp4_days
from .inputs import InputError

Array = NDArray[np.float64]

EARTH_RADIUS_KM = 6378.137
EARTH_ECCENTRICITY_SQUARED = 6.69437999e-3
STEP_S = 10
# Links are paired from this long before time 0, so that their ages are mixed when the run starts.
WARM_UP_S = 600
MAX_POSITION_COUNT = 50_000_000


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


def propagate_orbits(constellation: Constellation, start: datetime, end_s: float) -> Ephemeris:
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
    for name, codes in zip(constellation, errors):
        if codes.any():
            raise InputError(f"SGP4 fails for {name} near {start.isoformat()}: {SGP4_ERRORS[codes.max()]}")
    normals = normalize_vectors(np.cross(positions, velocities))
    earth_rotation = np.exp([-1j * gstime(SGP4_EPOCH_JULIAN_DATE + day) for day in days])
    for vectors in (positions, normals):
        rotated = (vectors[..., 0] + 1j * vectors[..., 1]) * earth_rotation
        vectors[..., 0], vectors[..., 1] = rotated.real, rotated.imag
    return Ephemeris(list(constellation), times_s, positions.swapaxes(0, 1).copy(), normals.swapaxes(0, 1).copy())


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
