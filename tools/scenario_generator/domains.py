"""Groups satellites into bargaining domains."""

import numpy as np

from .geometry import Ephemeris
from .links import SAME_PLANE_COSINE


def assign_domains(ephemeris: Ephemeris, domain_size: int) -> list[str]:
    """Returns each satellite's domain: adjacent orbit planes, or an arc of one, so that its own links connect it."""
    positions, normals = ephemeris.positions[0], ephemeris.normals[0]
    inclination_bands = np.round(np.degrees(np.arccos(normals[:, 2])) / 5)
    domains = np.full(len(normals), -1)
    domain, member_count = 0, 0
    for first in np.lexsort((np.arctan2(normals[:, 1], normals[:, 0]), inclination_bands)):
        if domains[first] >= 0:
            continue
        plane = np.flatnonzero((domains < 0) & (normals @ normals[first] > SAME_PLANE_COSINE))
        along_track = np.cross(normals[first], positions[first])
        plane = plane[np.argsort(np.arctan2(positions[plane] @ along_track, positions[plane] @ positions[first]))]
        for arc in np.array_split(plane, max(1, round(len(plane) / domain_size))):
            if member_count + len(arc) / 2 > domain_size:
                domain, member_count = domain + 1, 0
            domains[arc] = domain
            member_count += len(arc)
    return [f"domain-{index:02}" for index in domains]
