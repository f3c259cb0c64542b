"""The contact plan of the benchmarks: 600 satellites whose crosslinks change their peer once per 350 s."""

from collections.abc import Iterator

CONTACT_INTERVAL_S = 350
SATELLITE_COUNT = 600


def generate_links(day_count: float) -> Iterator[tuple[int, int, int, int, int]]:
    """Yields start_s, end_s, the indexes of both satellites, and the terminal of the first."""
    for round_index in range(int(day_count * 86_400 / CONTACT_INTERVAL_S)):
        for link_index in range(2 * SATELLITE_COUNT):
            first, terminal = divmod(link_index, 2)
            second = (first + 1 + round_index % 20 + 30 * terminal) % SATELLITE_COUNT
            start_s = round_index * CONTACT_INTERVAL_S + link_index % 10
            yield start_s, start_s + 340, first, second, terminal
