"""The users of the satellites, and an operator who commands them."""

import random
import shutil
import time
from itertools import count
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from audit.deployment.record import has_succeeded
from audit.deployment.site import GROUND_NODES, SATELLITES, SEGMENT_BYTES, TENANT_WEIGHTS, WATCH_TENANTS, Site
from audit.history import compute_hash, format_key

File = dict[str, Any]  # `name` is unique to one content. `file_id` is None if Crossflow chooses it.

BOUNDARY_SIZES = 0, 1, 4096, 32_768, 32_769, 262_144, 262_145
LARGE_SIZES = SEGMENT_BYTES, SEGMENT_BYTES + 1, 2 * SEGMENT_BYTES + 1, 17_000_000


def generate_content(file: File) -> bytes:
    return random.Random(file["name"]).randbytes(file["size"])


def choose_recent(generator: random.Random, items: list[Any]) -> Any:
    return generator.choice(items[-generator.choice((3, 20, 200, 20_000)):])


class Senders:
    """Thread-safe: each loop passes its own generator."""

    def __init__(self, site: Site, large_file_percent: int) -> None:
        self.site = site
        self.size_weights = 10, 66 - large_file_percent, 22, 2, large_file_percent
        self.numbers = count()
        self.files: list[tuple[str, File]] = []  # With the satellite.
        self.products: list[tuple[str, str]] = []  # With the tenant.
        self.acknowledged: list[tuple[str, Any]] = []  # The satellite and its transfer.
        self.command_ids: list[str] = []
        self.event_cursors = dict.fromkeys(SATELLITES, "")
        Path("input").mkdir()

    def draw_file(self, generator: random.Random, tenant: str = "", **overrides: Any) -> File:
        name = f"f{next(self.numbers)}"
        tenant = tenant or generator.choices(list(TENANT_WEIGHTS), list(TENANT_WEIGHTS.values()))[0]
        sizes = [generator.choice(BOUNDARY_SIZES), generator.randrange(40_000), generator.randrange(400_000),
                 generator.randrange(1 << 20, 2 << 20), generator.choice(LARGE_SIZES)]
        [size] = generator.choices(sizes, self.size_weights if tenant != "ais" else (1, 2, 6, 0, 0))
        file = {"tenant": tenant, "file_id": name, "name": name, "size": size} | overrides
        return file | {"sha256": compute_hash(generate_content(file))}

    def draw_satellite(self, generator: random.Random) -> str:
        return generator.choices(SATELLITES, range(1, len(SATELLITES) + 1))[0]

    def draw_submission(self, generator: random.Random) -> tuple[str, File]:
        """Some repeat an earlier file, or reuse its ID for other contents."""
        satellite, file = self.draw_satellite(generator), self.draw_file(generator)
        if self.files and generator.random() < 0.12:
            earlier_satellite, earlier = choose_recent(generator, self.files)
            satellite = generator.choice((satellite, earlier_satellite))
            file = generator.choice((earlier, self.draw_file(generator, earlier["tenant"], file_id=earlier["file_id"])))
        self.files.append((satellite, file))
        return satellite, file

    def post_file(self, satellite: str, file: File, priority: str = "normal") -> None:
        query = {name: file[name] for name in ("tenant", "file_id", "name")} | {"priority": priority}
        is_evictable = file["tenant"] == "ais" and priority == "bulk"
        target = "/v1/transfers?" + urlencode(query | ({"evictable": "true"} if is_evictable else {}))
        self.site.record_request("send", satellite, "POST", target, generate_content(file), files=[file],
                                 is_evictable=is_evictable)

    def send_by_http(self, generator: random.Random) -> None:
        self.post_file(*self.draw_submission(generator), generator.choice(("bulk", "normal", "urgent")))

    def send_by_command(self, generator: random.Random) -> None:
        satellite, file = self.draw_submission(generator)
        options = generator.choice(("", "--move", "--wait --timeout 3", "--retry --move --timeout 3")).split()
        path = Path(f"input/{next(self.numbers)}")
        path.write_bytes(generate_content(file))
        result = self.site.run_command("send", "-t", file["tenant"], "--file-id", file["file_id"], "--name",
                                       file["name"], *options, path, node=satellite)
        self.site.recorder.add_event("send", **result, files=[file], is_input_removed=not path.exists())
        path.unlink(missing_ok=True)

    def send_product(self, generator: random.Random) -> None:
        """Repeats the command while members are refused, as the manual says."""
        satellite, product = self.draw_satellite(generator), f"p{next(self.numbers)}"
        tenant = generator.choice(("imaging", "radar"))
        directory = Path("input", product)
        directory.mkdir()
        files = [self.draw_file(generator, tenant, file_id=None) for _ in range(generator.randint(1, 6))]
        for file in files:
            (directory / file["name"]).write_bytes(generate_content(file))
        self.products.append((tenant, product))
        for _ in range(3):
            if has_succeeded(self.site.record_command("send", "send", "-t", tenant, "--product", product, directory,
                                                      node=satellite, files=files, product=product)):
                break
            time.sleep(1)
        shutil.rmtree(directory)

    def write_watched_file(self, generator: random.Random) -> None:
        satellite = self.draw_satellite(generator)
        file = self.draw_file(generator, generator.choice(list(WATCH_TENANTS)), file_id=None)
        path, start = Path(f"{satellite}.{file['tenant']}", file["name"] + ".tmp"), time.time()
        path.write_bytes(generate_content(file))
        path.rename(path.with_suffix(""))
        self.site.recorder.add_event("watch", start, node=satellite, files=[file])

    def cancel_transfer(self, generator: random.Random) -> None:
        satellite, file = choose_recent(generator, self.files)
        action = generator.choice(("cancel", "discard"))
        self.site.record_request("cancel", satellite, "POST", f"/v1/transfers/{format_key(file)}/{action}",
                                 key=format_key(file))

    def query_status(self, generator: random.Random) -> None:
        satellite, file = choose_recent(generator, self.files)
        self.site.record_request("status", satellite, "GET", f"/v1/transfers/{format_key(file)}", key=format_key(file))

    def poll_events(self, satellite: str) -> None:
        query = urlencode({"cursor": self.event_cursors[satellite], "timeout_s": 1})
        status, page = self.site.send_request(satellite, "GET", f"/v1/events?{query}")
        if status == 200:
            self.event_cursors[satellite] = page["cursor"]
        if page.get("events"):
            self.site.recorder.add_event("events", node=satellite, objects=page["events"])
            self.acknowledged += [(satellite, item) for item in page["events"] if item["state"] == "acknowledged"]

    def issue_command(self, generator: random.Random) -> None:
        satellite, file = choose_recent(generator, self.files)
        action = generator.choice(("cancel", "discard", "send", "send", "priority"))
        fields: dict[str, Any] = {"key": format_key(file)}
        arguments = [format_key(file), *["urgent"] * (action == "priority"), "--node", satellite]
        if action == "send":
            file = self.draw_file(generator)
            path = self.site.directory / f"{satellite}.archive" / file["name"]
            path.write_bytes(generate_content(file))
            fields = {"files": [file]}
            arguments = [satellite, str(path), "-t", file["tenant"], "--file-id", file["file_id"]]
        event = self.site.record_command("command", "fleet", action, *arguments, "--no-wait", action=action,
                                         node=generator.choice(GROUND_NODES), satellite=satellite, **fields)
        self.command_ids += [item["id"] for item in event["objects"]]

    def query_command(self, generator: random.Random) -> None:
        if self.command_ids:
            command_id = choose_recent(generator, self.command_ids)
            self.site.record_request("result", generator.choice(GROUND_NODES), "GET",
                                     f"/v1/fleet/commands/{command_id}", id=command_id)

    def offer_used_ids(self, generator: random.Random, file_count: int) -> None:
        """Only the ledger can refuse other contents from a satellite that has not had the file ID."""
        used = {(satellite, format_key(file)) for satellite, file in self.files}
        for _, earlier in generator.sample(self.files, min(file_count, len(self.files))):
            satellite = generator.choice(SATELLITES)
            if (satellite, format_key(earlier)) not in used:
                self.post_file(satellite, self.draw_file(generator, earlier["tenant"], file_id=earlier["file_id"],
                                                         size=100))

    def list_transfers(self, satellite: str) -> list[Any] | None:
        """Returns None if the satellite does not answer."""
        transfers: list[Any] = []
        while True:
            after = f"?after={format_key(transfers[-1])}" if transfers else ""
            status, page = self.site.send_request(satellite, "GET", f"/v1/transfers{after}")
            if status != 200 or not page["transfers"]:
                return transfers if status == 200 else None
            transfers += page["transfers"]
