"""The random operations of one user."""

import random
import time
from dataclasses import replace

from audit.client import Client, File

TENANTS = ["imaging", "weather", "radar"]
SEGMENT_BYTES = 65_536
BOUNDARY_SIZES = [0, 1] + [size + offset for size in (1408, 32_768, SEGMENT_BYTES, 131_072) for offset in (-1, 0, 1)]


class Workload:
    def __init__(self, name: str, seed: int, clients: list[Client]) -> None:
        self.name = name
        self.random = random.Random(f"{seed}/{name}")
        self.clients = clients
        self.file_count = 0
        self.earlier_file: File | None = None

    def run_operation(self) -> None:
        weights = {
            self.submit_with_retries: 6,
            self.submit_by_command: 2,
            self.submit_to_two_satellites: 3,
            self.submit_earlier_file: 1,
            self.submit_and_cancel: 3,
            self.submit_and_pause: 2,
            self.submit_truncated_body: 1,
            self.write_watched_file: 2,
        }
        [operation] = self.random.choices(list(weights), list(weights.values()))
        operation(self.random.choice(self.clients), self.draw_file())
        if self.random.random() < 0.05:
            self.random.choice(self.clients).cancel_conflicts()

    def draw_flag(self) -> bool:
        return self.random.random() < 0.5

    def draw_file(self) -> File:
        self.file_count += 1
        file_id = f"{self.name} é.{self.file_count}"
        sizes = [self.random.choice(BOUNDARY_SIZES), *map(self.random.randrange, (20_000, 400_000, 1_500_000))]
        [size] = self.random.choices(sizes, [4, 4, 3, 1])
        [tenant] = self.random.choices(TENANTS, [6, 2, 1])
        return File(tenant, file_id, f"orbit 1/{file_id}.raw", self.random.randbytes(size))

    def submit_with_retries(self, client: Client, file: File) -> None:
        """Sometimes repeats an accepted request, as if its response had been lost."""
        for _ in range(4):
            outcome = client.submit_by_http(file, self.random.choice(["bulk", "normal", "urgent"]), self.draw_flag())
            if outcome in ("accepted", "conflict") and self.random.random() < 0.7:
                return
            time.sleep(0.1)

    def submit_by_command(self, client: Client, file: File) -> None:
        options = self.random.choice(["", "--retry --timeout 2", "--wait --timeout 2"]).split()
        options += ["--move"] if self.draw_flag() else []
        client.submit_by_command(file if self.draw_flag() else replace(file, file_id=""), *options)

    def submit_to_two_satellites(self, client: Client, file: File) -> None:
        """The second satellite may be the first, and its contents may differ."""
        client.submit_by_http(file)
        rival = file if self.draw_flag() else replace(file, contents=file.contents[:-1] + b"?")
        second_client = self.random.choice(self.clients)
        if self.draw_flag():
            self.submit_with_retries(second_client, rival)
        elif self.draw_flag():
            self.submit_and_cancel(second_client, rival)
        else:
            second_client.submit_by_command(rival, "--move")

    def submit_earlier_file(self, client: Client, file: File) -> None:
        """Repeats a file that the tenant has probably removed since."""
        client.submit_by_http(self.earlier_file or file)
        client.submit_by_http(file)
        self.earlier_file = file

    def submit_and_cancel(self, client: Client, file: File) -> None:
        client.submit_by_http(file)
        time.sleep(self.random.choice([0, 0.01, 0.05, 0.2]))
        client.change_transfer("cancel", file.key, file.name)

    def submit_and_pause(self, client: Client, file: File) -> None:
        """Some small files stay paused until the faults end."""
        client.submit_by_http(file)
        time.sleep(self.random.choice([0, 0.05]))
        client.change_transfer("pause", file.key, file.name)
        if len(file.contents) > 20_000 or self.draw_flag():
            time.sleep(0.2)
            client.change_transfer("resume", file.key, file.name)

    def submit_truncated_body(self, client: Client, file: File) -> None:
        client.submit_truncated_body(replace(file, contents=file.contents + b"?"), self.draw_flag())
        if self.draw_flag():
            self.submit_with_retries(client, file)

    def write_watched_file(self, client: Client, file: File) -> None:
        client.write_watched_file(replace(file, file_id=""), is_renamed=self.draw_flag())
