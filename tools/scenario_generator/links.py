"""Pairs laser terminals and station antennas over time."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from .geometry import (
    EARTH_RADIUS_KM, STEP_S, Array, Ephemeris, compute_lengths, compute_surface_position, compute_zenith,
    normalize_vectors,
)
from .stations import Station

LIGHT_KM_PER_MS = 299.792
ATMOSPHERE_KM = 100
FORE, AFT, LEFT, RIGHT, DOWNLINK = range(5)
SAME_PLANE_COSINE = np.cos(np.radians(2))
MAX_PASS_STEPS = 1200 // STEP_S
MIN_LINK_STEPS = 3
# These two keep the memory of a matching proportional to the number of satellites.
MATCHING_BLOCK_SIZE = 128
MAX_CANDIDATE_PEERS = 64


@dataclass(frozen=True)
class LinkOptions:
    crosslink_mbps: float
    downlink_mbps: float
    uplink_mbps: float
    max_range_km: float
    min_elevation_deg: float
    antenna_count: int
    max_loss: float
    failure_fraction: float
    end_s: float


class LinkRow(NamedTuple):
    """A row of links.csv."""

    start_s: float
    end_s: float
    node_a: str
    terminal_a: int
    node_b: str
    terminal_b: int
    rate_mbps: float
    reverse_rate_mbps: float
    delay_ms: float
    loss: float
    burst_ms: int
    planned_end_s: float


def count_leading_true(flags: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Counts along the first axis."""
    return np.asarray(np.logical_and.accumulate(flags).sum(axis=0))


class LinkPlanner:
    def __init__(self, ephemeris: Ephemeris, options: LinkOptions) -> None:
        self.ephemeris = ephemeris
        self.options = options
        self.rows: list[LinkRow] = []
        self.free_steps = np.zeros((5, len(ephemeris.names)), dtype=np.int64)

    def plan_crosslinks(self, random: np.random.Generator) -> None:
        """Each free terminal takes its nearest free peer, until they lose sight or 2 to 7 minutes have passed."""
        for step in range(len(self.ephemeris.times_s) - 1):
            for terminal, peer_terminal in ((FORE, AFT), (LEFT, RIGHT)):
                for satellite, peer in self._match_terminals(step, terminal, peer_terminal):
                    track = self.ephemeris.positions[step:step + int(random.uniform(120, 420)) // STEP_S]
                    step_count = int(count_leading_true(self._is_in_sight(track[:, satellite], track[:, peer])))
                    if step_count < min(MIN_LINK_STEPS, len(track)):
                        continue
                    self.free_steps[peer_terminal, peer] = step + step_count - 1
                    ranges = compute_lengths(track[:step_count, satellite] - track[:step_count, peer])
                    self._add_link(step, satellite, terminal, self.ephemeris.names[peer], peer_terminal, ranges, random)

    def plan_downlinks(self, stations: list[Station], randoms: list[np.random.Generator]) -> None:
        """Each free antenna takes the free satellite that stays above its elevation mask longest."""
        zeniths = [compute_zenith(station.latitude_deg, station.longitude_deg) for station in stations]
        min_sine = np.sin(np.radians(self.options.min_elevation_deg))
        antenna_free_steps = np.zeros((len(stations), self.options.antenna_count), dtype=np.int64)
        for step, positions in enumerate(self.ephemeris.positions[:-1]):
            for index, antenna in np.argwhere(antenna_free_steps <= step):
                zenith, site = zeniths[index], compute_surface_position(zeniths[index])
                is_visible = normalize_vectors(positions - site) @ zenith >= min_sine
                candidates = np.flatnonzero(is_visible & (self.free_steps[DOWNLINK] <= step))
                offsets = self.ephemeris.positions[step:step + MAX_PASS_STEPS, candidates] - site
                step_counts = count_leading_true(normalize_vectors(offsets) @ zenith >= min_sine)
                if step_counts.max(initial=0) < min(MIN_LINK_STEPS, len(offsets)):
                    continue
                best = step_counts.argmax()
                antenna_free_steps[index, antenna] = step + step_counts[best] - 1
                ranges = compute_lengths(offsets[:step_counts[best], best])
                self._add_link(step, candidates[best], DOWNLINK, stations[index].name, antenna, ranges, randoms[index])

    def _is_in_sight(self, first: Array, second: Array) -> NDArray[np.bool_]:
        horizon_radius = EARTH_RADIUS_KM + ATMOSPHERE_KM
        horizons = sum(np.sqrt(np.maximum(0, compute_lengths(end) ** 2 - horizon_radius**2)) for end in (first, second))
        return np.asarray(compute_lengths(first - second) <= np.minimum(horizons, self.options.max_range_km))

    def _sort_pairs(self, step: int, pairs: NDArray[np.int64]) -> NDArray[np.int64]:
        """Orders by range. A satellite without any crosslink goes first, or one outside the shell would get no peer."""
        positions = self.ephemeris.positions[step]
        is_linked = (self.free_steps[:DOWNLINK] > step).any(axis=0)
        ranges = compute_lengths(positions[pairs[:, 0]] - positions[pairs[:, 1]])
        return np.asarray(pairs[np.lexsort((ranges, is_linked[pairs].all(axis=1)))])

    def _list_candidate_pairs(
        self, step: int, terminal: int, satellites: NDArray[np.int64], peers: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Returns the best peers of each satellite. FORE faces along its own plane, LEFT towards a co-rotating one."""
        positions, normals = self.ephemeris.positions[step], self.ephemeris.normals[step]
        alignment = normals[satellites] @ normals[peers].T
        if terminal == FORE:
            axes, is_eligible = np.cross(normals[satellites], positions[satellites]), alignment > SAME_PLANE_COSINE
        else:
            axes, is_eligible = normals[satellites], (alignment <= SAME_PLANE_COSINE) & (alignment > -0.01)
        # Both axes are perpendicular to the satellite's own position, so this is the peer's distance along the axis.
        rows, columns = np.nonzero(is_eligible & (normalize_vectors(axes) @ positions[peers].T > 1))
        pairs = np.stack([satellites[rows], peers[columns]], axis=1)
        pairs = self._sort_pairs(step, pairs[self._is_in_sight(positions[pairs[:, 0]], positions[pairs[:, 1]])])
        pairs = pairs[np.argsort(pairs[:, 0], kind="stable")]
        ranks = np.arange(len(pairs)) - np.searchsorted(pairs[:, 0], pairs[:, 0])
        return np.asarray(pairs[ranks < MAX_CANDIDATE_PEERS])

    def _match_terminals(self, step: int, terminal: int, peer_terminal: int) -> list[tuple[int, int]]:
        """Matches free terminals greedily."""
        satellites = np.flatnonzero(self.free_steps[terminal] <= step)
        peers = np.flatnonzero(self.free_steps[peer_terminal] <= step)
        blocks = np.array_split(satellites, len(satellites) // MATCHING_BLOCK_SIZE + 1)
        candidates = [self._list_candidate_pairs(step, terminal, block, peers) for block in blocks]
        pairs = self._sort_pairs(step, np.concatenate(candidates))
        matches: dict[int, int] = {}
        matched_peers = set()
        for satellite, peer in pairs.tolist():
            if satellite not in matches and peer not in matched_peers:
                matches[satellite] = peer
                matched_peers.add(peer)
        return list(matches.items())

    def _add_link(
        self, step: int, satellite: int, terminal: int, peer_name: str, peer_terminal: int, ranges_km: Array,
        random: np.random.Generator,
    ) -> None:
        """`ranges_km` has one value for each step of the link. The terminals need 5 to 15 s to acquire each other."""
        options, times_s = self.options, self.ephemeris.times_s
        last_step = self.free_steps[terminal, satellite] = step + len(ranges_km) - 1
        start_s, planned_end_s = times_s[step] + random.uniform(5, 15), float(times_s[last_step])
        lifetime_fraction = random.random() if random.random() < options.failure_fraction else 1
        end_s = start_s + lifetime_fraction * (planned_end_s - start_s)
        loss, burst_ms = random.uniform(0.1, 1) * options.max_loss, (0, 0, 2, 20)[random.integers(4)]
        start_s, end_s = round(max(start_s, 0), 3), round(min(end_s, options.end_s), 3)
        if start_s >= end_s:
            return
        is_downlink = terminal == DOWNLINK
        self.rows.append(LinkRow(
            start_s, end_s, self.ephemeris.names[satellite], terminal, peer_name, peer_terminal,
            options.downlink_mbps if is_downlink else options.crosslink_mbps,
            options.uplink_mbps if is_downlink else options.crosslink_mbps,
            round(ranges_km.mean() / LIGHT_KM_PER_MS, 2), round(loss, 4), burst_ms, planned_end_s,
        ))
