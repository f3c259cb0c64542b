"""Indexes of a record, which several checks share. A file's name is unique to its contents."""

import math
import os
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from typing import Any

from audit.deployment.record import Event
from audit.history import format_key

BACKUP_DELAY_S = 2
BACKUP_FAULT_TARGETS = "ground-", "deliver-", "store-", "bucket", "primary", "standby"


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Facts:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.events_by_kind: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events_by_kind[event["kind"]].append(event)
        self.two_copy_tenant = self.select("end")[0]["two_copy_tenant"]
        self.files = {file["name"]: file for event in events for file in event.get("files", [])}
        self.releases = {format_key(item): item for _, item in self.list_objects("final_releases")}
        self.commands = {item["id"]: item for _, page in self.list_objects("final_commands")
                         for item in page.get("commands", [])}
        self.final_transfers = {(event["node"], get_name(item)): item
                                for event, item in self.list_objects("final_transfers")}
        self.statuses = list(self.list_objects("send", "cancel", "status", "events", "final_transfers"))
        self.receipt_times: dict[str, float] = defaultdict(lambda: math.inf)  # When a client first saw it, by key.
        self.first_times: dict[str, float] = defaultdict(lambda: math.inf)  # Of a file ID's first use.
        for event in self.select("cancel", "command"):
            key = event.get("key") or format_key(event["files"][0])
            self.first_times[key] = min(self.first_times[key], event["start"])
        for event, item in self.statuses:
            self.first_times[format_key(item)] = min(self.first_times[format_key(item)],
                                                     parse_time(item["accepted_time"]))
            if item["state"] == "acknowledged":
                self.receipt_times[format_key(item)] = min(self.receipt_times[format_key(item)], event["end"])
        self.copies: dict[str, list[Event]] = defaultdict(list)  # By file name.
        for event in self.select("copy"):
            self.copies[get_name(event)].append(event)
        self.manifests = [(event, item) for event, item in self.list_objects("cursor", "lookup", "final_releases")]
        self.manifests += [(event, event["data"]) for event in self.select("webhook")
                           if event["type"] == "file.delivered"]
        self.manifests_by_key: dict[str, list[Any]] = defaultdict(list)
        for _, item in self.manifests:
            self.manifests_by_key[format_key(item)].append(item)
        self.lost_keys = {format_key(item) for _, item in self.list_objects("losses")}
        # These IDs may get a second outcome: the operator has resolved the file as lost, or no record is left.
        self.reopened_keys = {event["key"] for event in self.select("resolve") if not event["has_file"]}
        self.reopened_keys |= set(filter(self.may_be_forgotten, list(self.first_times)))
        self.cancelled_keys = {event["key"] for event in self.select("cancel", "command")
                               if event.get("action", "cancel") in ("cancel", "discard")}

    def select(self, *kinds: str) -> list[Event]:
        return [event for kind in kinds for event in self.events_by_kind[kind]]

    def list_objects(self, *kinds: str) -> Iterator[tuple[Event, Any]]:
        """Omits errors, and the empty body of a request without a response."""
        for event in self.select(*kinds):
            yield from ((event, item) for item in event["objects"] if item and list(item) != ["error"])

    def is_released(self, item: Any) -> bool:
        """Whether the final listing has this transfer's contents under its file ID."""
        return self.releases.get(format_key(item), {}).get("sha256") == item["sha256"] and (
            self.releases[format_key(item)]["name"] == item["name"])

    def has_rollback(self, start: float, end: float) -> bool:
        """Whether the catalog was restored or lost, or had two primaries, in that interval."""
        return any(event["start"] <= end and start <= event["end"] for event in self.select("rollback"))

    def may_lack_backup(self, copy: Event) -> bool:
        """Whether a rollback can have undone this delivery. Its backup takes a second, and waits for faults."""
        end = copy["end"] + BACKUP_DELAY_S
        for fault in sorted(self.select("fault"), key=lambda event: event["start"]):
            if fault["start"] <= end and str(fault["target"]).startswith(BACKUP_FAULT_TARGETS):
                end = max(end, fault["end"] + BACKUP_DELAY_S)
        # A known issue: a backup that has reached only one store is repeated after 5 to 10 minutes.
        is_single = any(str(fault["target"]).startswith(("store-", "bucket")) and fault["start"] <= end
                        and copy["end"] <= fault["end"] + BACKUP_DELAY_S for fault in self.select("fault"))
        return self.has_rollback(copy["end"] - BACKUP_DELAY_S, end) or (is_single and any(
            copy["end"] < loss["end"] < end + 600 and self.has_rollback(loss["start"], loss["end"])
            for loss in self.select("store_removal")))

    def may_be_stale(self, query: Event, kind: str = "stale_catalog") -> bool:
        """A known issue: a restored catalog or a former primary answers until a ground node has checked it.

        Deliveries refuse a restored catalog, so only an event of the `kind` "two_primaries" excuses a repeated copy.
        """
        return any(event["start"] <= query["end"] and query["start"] <= event["end"]
                   for event in self.select(kind))

    def list_locations(self, key: str, end: float) -> list[str]:
        """Returns where listings have named the file in a store, if it was released before `end`."""
        return [item["location"] for item in self.manifests_by_key[key]
                if "inbox/" not in item["location"] and parse_time(item["release_time"]) < end]

    def may_be_forgotten(self, key: str) -> bool:
        """Whether the file ID's only record can have been in a store that was lost together with the catalog."""
        return not key.startswith(f"{self.two_copy_tenant}/") and any(
            self.has_rollback(loss["start"], loss["end"]) and self.first_times[key] < loss["end"]
            and all(location.startswith(loss["location"] + "/") for location in self.list_locations(key, loss["end"]))
            for loss in self.select("store_removal"))

    def may_be_lost(self, key: str) -> bool:
        """Whether the file's only copy was in a store that was destroyed or restored."""
        destroyed = tuple(event["location"] + "/" for event in self.select("store_removal")
                          if event["reason"] != "retired")
        locations = self.list_locations(key, math.inf)
        return self.may_be_forgotten(key) or (not key.startswith(f"{self.two_copy_tenant}/") and bool(destroyed) and (
            not locations or any(location.startswith(destroyed) for location in locations)))


def get_name(item: Any) -> str:
    """Omits the directory of a product or a destination."""
    return os.path.basename(item["name"])
