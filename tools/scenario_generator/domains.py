"""Groups satellites into bargaining domains."""

import numpy as np
from numpy.typing import NDArray

from .geometry import Ephemeris
from .links import SAME_PLANE_COSINE

# A domain of one plane is a ring that two outages split, and half of its links are borders. One of 5 planes by 12
# satellites keeps 86% of its links inside.
COMPACT_PLANE_COUNT = 5


def list_planes(normals: NDArray[np.float64], inclination_bands: NDArray[np.float64]) -> list[NDArray[np.intp]]:
    """Returns the satellites of each orbit plane. Adjacent planes of one inclination are consecutive."""
    is_assigned = np.zeros(len(normals), dtype=bool)
    planes = []
    for first in np.lexsort((np.arctan2(normals[:, 1], normals[:, 0]), inclination_bands)):
        if not is_assigned[first]:
            planes.append(np.flatnonzero(~is_assigned & (normals @ normals[first] > SAME_PLANE_COSINE)))
            is_assigned[planes[-1]] = True
    return planes


def assign_domains(ephemeris: Ephemeris, domain_size: int) -> list[str]:
    """Returns each satellite's domain: adjacent short planes, or the arcs of adjacent long ones that move together."""
    positions, normals = ephemeris.positions[0], ephemeris.normals[0]
    groups: list[list[NDArray[np.intp]]] = []
    for plane in list_planes(normals, np.round(np.degrees(np.arccos(normals[:, 2])) / 5)):
        is_long = 1.5 * len(plane) > domain_size >= 2 * COMPACT_PLANE_COUNT
        max_count = COMPACT_PLANE_COUNT * len(plane) if is_long else domain_size
        if not groups or sum(map(len, groups[-1])) + len(plane) / 2 > max_count:
            groups.append([])
        groups[-1].append(plane)
    nodes = np.cross([1e-9, 0, 1], normals)  # The offset gives an equatorial orbit an ascending node.
    latitude_arguments = np.arctan2((positions * np.cross(normals, nodes)).sum(axis=1), (positions * nodes).sum(axis=1))
    domains = np.zeros(len(normals), dtype=int)
    arcs = []
    for members in map(np.concatenate, groups):
        arc_count = max(1, round(len(members) / domain_size))
        arcs += np.array_split(members[np.argsort(latitude_arguments[members])], arc_count)
    for index, arc in enumerate(arcs):
        domains[arc] = index
    return [f"domain-{index:02}" for index in domains]
