"""Judges a history against the promises. Each check yields the events that violate it."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from audit.history import PREFIX_BYTES, Event, History, select_events

ACTIVE_STATES = ("queued", "sending", "awaiting_receipt")


class FileHistory:
    """The events of one file ID, on all satellites."""

    def __init__(self, events: History, disk_events: History) -> None:
        self.events = events
        self.disk_events = disk_events
        self.releases = select_events(events, "release")
        self.statuses = select_events(events, "status", "final")
        submissions = select_events(events, "submit", "watch")
        self.acceptances = [event for event in submissions if event.outcome == "accepted"]
        self.possible_acceptances = [
            event for event in submissions if event.outcome not in ("refused", "conflict", "truncated")
        ]

    def has_disk_loss(self, node: str, start: float, end: float) -> bool:
        losses = select_events(self.disk_events, "disk_loss")
        return any(loss.node == node and loss.start <= end and start <= loss.end for loss in losses)

    def has_index_loss(self, node: str, start: float, end: float) -> bool:
        losses = select_events(self.disk_events, "index_loss")
        return any(loss.node == node and start <= loss.start <= end for loss in losses)

    def has_record_loss(self) -> bool:
        """The file ID may then have a second outcome."""
        lost_keys = {loss.key for loss in select_events(self.disk_events, "record_loss")}
        return any(event.key in lost_keys for event in self.events)

    def may_be_forgotten(self, event: Event) -> bool:
        """Only the index remembers a transfer once it is acknowledged or cancelled."""
        return any(
            loss.node == event.node and event.start <= loss.start
            and (self.is_released(event.sha256, float("inf")) or self.has_request("cancel", event.node, 0, loss.start))
            for loss in select_events(self.disk_events, "index_loss")
        )

    def is_durable(self, event: Event) -> bool:
        return not self.has_disk_loss(event.node, event.start, event.end)

    def is_released(self, sha256: str, end: float) -> bool:
        return any(release.sha256 == sha256 and release.end <= end for release in self.releases)

    def has_request(self, kind: str, node: str, start: float, end: float) -> bool:
        requests = select_events(self.events, kind)
        return any(request.node == node and request.start <= end and start <= request.end for request in requests)

    def is_spooled_again(self, event: Event, later: Event) -> bool:
        """A submission of a released file opens a new transfer, which the ground must acknowledge again."""
        is_open = later.outcome in (*ACTIVE_STATES, "paused", "cancelling")
        return (is_open or self.has_record_loss()) and self.is_released(later.sha256, later.end) and any(
            (other.node, other.sha256) == (later.node, later.sha256)
            and other.start <= later.end
            and (other.outcome == "move" or event.start <= other.end)  # Such a watch submits again after a crash.
            for other in self.possible_acceptances
        )

    def list_later_statuses(self, event: Event) -> History:
        """Returns the statuses that must reflect `event`."""
        later = [status for status in self.statuses if status.node == event.node and status.start > event.end]
        return later if self.is_durable(event) else []


def find_early_acknowledgements(file: FileHistory) -> Iterator[Event]:
    for status in file.statuses:
        if status.outcome == "acknowledged" and not file.is_released(status.sha256, status.end):
            yield status


def find_early_deletions(file: FileHistory) -> Iterator[Event]:
    for accepted in file.acceptances:
        if accepted.size < PREFIX_BYTES or not file.is_durable(accepted):
            continue
        for scan in select_events(file.disk_events, "disk"):
            is_missing = scan.node == accepted.node and scan.start > accepted.end and accepted.sha256 not in scan.hashes
            is_cancelled = file.has_request("cancel", scan.node, 0, scan.end)
            if is_missing and not is_cancelled and not file.is_released(accepted.sha256, scan.end):
                yield accepted
                break


def find_lost_files(file: FileHistory) -> Iterator[Event]:
    listed = {(final.node, final.sha256) for final in select_events(file.events, "final")}
    for event in file.acceptances + file.statuses:
        if (event.node, event.sha256) not in listed and file.is_durable(event) and not file.may_be_forgotten(event):
            yield event
    for event in select_events(file.events, "watch"):
        is_excused = event.outcome == "move" and file.has_disk_loss(event.node, event.start, float("inf"))
        if not file.releases and not is_excused:
            yield event


def find_stalled_files(file: FileHistory) -> Iterator[Event]:
    for final in select_events(file.events, "final"):
        if final.outcome not in ("acknowledged", "cancelled", "conflict"):
            yield final


def find_wrong_releases(file: FileHistory) -> Iterator[Event]:
    """Includes a file that was only ever refused or truncated."""
    for release in file.releases:
        if not any(event.sha256 == release.sha256 and event.key in ("", release.key)
                   for event in file.possible_acceptances):
            yield release


def find_repeated_releases(file: FileHistory) -> Iterator[Event]:
    yield from file.releases[2 if file.has_record_loss() else 1:]


def find_wrong_cancellations(file: FileHistory) -> Iterator[Event]:
    for status in file.statuses:
        if status.outcome != "cancelled":
            continue
        is_released = file.is_released(status.sha256, float("inf")) and not file.has_record_loss()
        if is_released or not file.has_request("cancel", status.node, 0, status.end):
            yield status


def find_wrong_conflicts(file: FileHistory) -> Iterator[Event]:
    for event in file.events:
        has_rival = any(other.sha256 != event.sha256 for other in file.possible_acceptances)
        if event.outcome == "conflict" and not has_rival and not select_events(file.events, "cancel"):
            yield event


def find_reverted_states(file: FileHistory) -> Iterator[Event]:
    for event in file.statuses:
        if event.outcome in ("acknowledged", "cancelled"):
            for later in file.list_later_statuses(event):
                is_repeated = event.outcome == "acknowledged" and file.is_spooled_again(event, later)
                is_forgotten = file.has_index_loss(event.node, event.start, later.end)
                if later.outcome != event.outcome and not is_repeated and not is_forgotten:
                    yield later
    for event in select_events(file.events, "cancel", "pause"):
        for later in file.list_later_statuses(event) if event.outcome == "confirmed" else []:
            is_resumed = event.kind == "pause" and file.has_request("resume", event.node, event.start, later.end)
            is_active = later.outcome in ACTIVE_STATES
            is_forgotten = file.may_be_forgotten(event) and file.has_request("submit", event.node, event.end, later.end)
            if is_active and not is_resumed and not is_forgotten and not file.is_spooled_again(event, later):
                yield later


def find_wrong_manifests(file: FileHistory) -> Iterator[Event]:
    events = select_events(file.events, "release", "manifest")
    for event in events:
        kinds = {other.kind for other in events if (other.key, other.sha256) == (event.key, event.sha256)}
        if "release" not in kinds or ("manifest" not in kinds and not file.has_record_loss()):
            yield event


def find_spool_leaks(history: History) -> Iterator[Event]:
    expected_bytes: Counter[str] = Counter()
    for final in select_events(history, "final"):
        if final.outcome not in ("acknowledged", "cancelled"):
            expected_bytes[final.node] += final.size
    return (usage for usage in select_events(history, "spool") if usage.size != expected_bytes[usage.node])


FILE_CHECKS: dict[str, Callable[[FileHistory], Iterator[Event]]] = {
    "early_acknowledgement": find_early_acknowledgements,
    "early_deletion": find_early_deletions,
    "lost_file": find_lost_files,
    "stalled_file": find_stalled_files,
    "wrong_release": find_wrong_releases,
    "repeated_release": find_repeated_releases,
    "wrong_cancellation": find_wrong_cancellations,
    "wrong_conflict": find_wrong_conflicts,
    "reverted_state": find_reverted_states,
    "wrong_manifest": find_wrong_manifests,
}


def find_violations(history: History) -> dict[str, History]:
    """Returns the offending events of each check that fails."""
    events_by_name: dict[str, History] = defaultdict(list)
    for event in history:
        events_by_name[event.name].append(event)
    disk_events = select_events(history, "disk", "disk_loss", "index_loss", "record_loss")
    files = [FileHistory(events, disk_events) for events in events_by_name.values()]
    violations = {name: [event for file in files for event in check(file)] for name, check in FILE_CHECKS.items()}
    violations["spool_leak"] = list(find_spool_leaks(history))
    violations["anomaly"] = select_events(history, "anomaly")
    return {name: events for name, events in violations.items() if events}
