"""Writes small scenarios with one-way, thin, long, fast and fading links as OUTPUT/seedN/NAME, and prints each name."""

import argparse
from dataclasses import astuple, dataclass, fields
from pathlib import Path

from fleet_profiles import write_csv

Transfer = tuple[float, str, str, int]


@dataclass(frozen=True)
class Link:
    node_a: str
    terminal_a: int
    node_b: str
    terminal_b: int
    rate_mbps: float
    reverse_rate_mbps: float | None = None
    delay_ms: float = 5
    loss: float = 0.05
    burst_ms: float = 0


@dataclass(frozen=True)
class Scenario:
    links: list[Link]
    transfers: list[Transfer]
    duration_s: int = 70
    drain_s: int = 0
    backhaul_rate_mbps: int = 10_000


def make_backlog(size_bytes: int, nodes: tuple[str, ...] = ("sat-0", "sat-0")) -> list[Transfer]:
    return [(0, node, f"tenant-{index}", size_bytes) for index, node in enumerate(nodes)]


def make_receipt_load(files_per_second: int) -> Scenario:
    transfers = [(2 + index / files_per_second, "sat-0", "tenant-0", 2000) for index in range(20 * files_per_second)]
    return Scenario([Link(*DOWNLINK, 100, 0.064, loss=0.02)], transfers, duration_s=22, drain_s=60)


def make_fading_torus() -> Scenario:
    ends = [(f"sat-{index}", 0, f"sat-{index // 3 * 3 + (index + 1) % 3}", 1, 25) for index in range(9)]
    ends += [(f"sat-{index}", 2, f"sat-{(index + 3) % 9}", 3, 25) for index in range(9)]
    ends += [(*DOWNLINK, 10), ("sat-4", 4, "gs-1", 0, 10)]
    links = [Link(*end, loss=0.1, burst_ms=2000) for end in ends]
    return Scenario(links, make_backlog(4 * 10**8, ("sat-2", "sat-7", "sat-8")), duration_s=200)


DOWNLINK = ("sat-0", 4, "gs-0", 0)
RETURN_PATH = [Link("sat-0", 0, "sat-1", 1, 100), Link("sat-1", 4, "gs-1", 0, 0.25)]
FAST_CROSSLINKS = [Link(f"sat-{index + 1}", 0, f"sat-{index}", 1, 10_000, delay_ms=10) for index in range(2)]
SCENARIOS = {
    "receive_only_return_path": Scenario([Link(*DOWNLINK, 100, 0), *RETURN_PATH], make_backlog(10**9)),
    "receive_only_open_loop": Scenario([Link(*DOWNLINK, 100, 0)], make_backlog(10**9)),
    "long_delay": Scenario([Link(*DOWNLINK, 1000, delay_ms=250)], make_backlog(10**10), duration_s=62),
    "fast_chain": Scenario([*FAST_CROSSLINKS, Link(*DOWNLINK, 10_000)], make_backlog(10**10, ("sat-2", "sat-2")),
                           duration_s=10, backhaul_rate_mbps=40_000),
    "thin_uplink": Scenario([Link(*DOWNLINK, 100, 0.004)], make_backlog(10**9)),
    "receipts_150": make_receipt_load(150),
    "receipts_500": make_receipt_load(500),
    "fading_torus": make_fading_torus(),
}


def write_scenario(directory: Path, scenario: Scenario, seed: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text(
        f'name = "{directory.name}"\nseed = {seed}\nduration_s = {scenario.duration_s}\ndrain_s = {scenario.drain_s}\n'
        f"must_drain = {str(scenario.drain_s > 0).lower()}\nbackhaul_rate_mbps = {scenario.backhaul_rate_mbps}\n"
    )
    names = sorted({name for link in scenario.links for name in (link.node_a, link.node_b)})
    nodes = [[name, "station", ""] if name.startswith("gs-") else [name, "satellite", "domain-0"] for name in names]
    write_csv(directory / "nodes.csv", "node role domain", nodes)
    end_s = scenario.duration_s + scenario.drain_s + 10  # A link drains before its planned end.
    columns = " ".join(["start_s", "end_s", *(field.name for field in fields(Link))])
    write_csv(directory / "links.csv", columns, [(0, end_s, *astuple(link)) for link in scenario.links])
    write_csv(directory / "tenants.csv", "tenant", sorted({(tenant,) for _, _, tenant, _ in scenario.transfers}))
    write_csv(directory / "transfers.csv", "start_s node tenant size_bytes", scenario.transfers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("seed", type=int)
    options = parser.parse_args()
    for name, scenario in SCENARIOS.items():
        write_scenario(options.output / f"seed{options.seed}" / name, scenario, options.seed)
        print(name)


if __name__ == "__main__":
    main()
