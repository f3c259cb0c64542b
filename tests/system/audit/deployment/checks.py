"""Compares a record with the promises of journal/promises.md. Each check yields what violates it."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from audit.deployment.facts import Facts, get_name, parse_time
from audit.deployment.record import Event, has_succeeded
from audit.history import format_key

Violations = Iterator[Any]
CHECKS: dict[str, Callable[[Facts], Violations]] = {}
UNRELEASED_STATES = "cancelled", "evicted"


def register_check(check: Callable[[Facts], Violations]) -> Callable[[Facts], Violations]:
    CHECKS[check.__name__.removeprefix("find_")] = check
    return check


@register_check
def find_lost_files(facts: Facts) -> Violations:
    """A satellite ends the run with each file that it has accepted."""
    accepted = {(event["node"], get_name(item)) for event, item in facts.statuses}
    accepted |= {(event["node"], event["files"][0]["name"]) for event in facts.select("send", "watch")
                 if event["kind"] == "watch" or event.get("is_input_removed")}
    accepted |= {(event["satellite"], event["files"][0]["name"]) for event, item in facts.list_objects("command")
                 if "files" in event and facts.commands.get(item["id"], item)["state"] == "succeeded"}
    for satellite, name in accepted:
        if facts.final_transfers.get((satellite, name), {}).get("sha256") != facts.files[name]["sha256"]:
            yield satellite, name


@register_check
def find_stalled_files(facts: Facts) -> Violations:
    for (satellite, _), item in facts.final_transfers.items():
        if item["state"] not in ("acknowledged", "conflict", *UNRELEASED_STATES):
            yield satellite, item


@register_check
def find_false_receipts(facts: Facts) -> Violations:
    """A receipt follows the release of the same contents, and `send --wait` succeeds only with one."""
    for event, item in facts.statuses:
        key = format_key(item)
        has_release = any(parse_time(manifest["release_time"]) < event["end"]
                          for manifest in facts.manifests_by_key[key]
                          if manifest["manifest_hash"] == item["manifest_hash"])
        if item["state"] == "acknowledged" and not has_release and key not in facts.reopened_keys:
            yield event["node"], item
        if item["state"] != "acknowledged" and "--wait" in event.get("arguments", []) and has_succeeded(event):
            yield event


@register_check
def find_wrong_contents(facts: Facts) -> Violations:
    """Whatever the ground lists or hands out is a whole file that its satellite did not refuse."""
    offered = {file["name"] for event in facts.events for file in event.get("files", [])
               if event.get("status") not in (409, 507)}
    received = [item for _, item in facts.manifests] + facts.select("copy")
    for item in received + [item for _, item in facts.list_objects("fetch")]:
        file = facts.files[get_name(item)] if get_name(item) in offered else {}
        if not file or any(item.get(field, file[field]) != file[field]
                           for field in ("sha256", "tenant", "file_id") if file[field]):
            yield item


@register_check
def find_repeated_releases(facts: Facts) -> Violations:
    """A file ID has one manifest and one publication, and a file has one ID."""
    for key, manifests in facts.manifests_by_key.items():
        versions = {(item["manifest_hash"], item["release_time"]) for item in manifests}
        if len(versions) > 1 and key not in facts.reopened_keys:
            yield key, versions
    names = Counter(item["name"] for _, item in facts.list_objects("final_releases"))
    yield from (name for name, release_count in names.items() if release_count > 1)
    publications = Counter(event["key"] for event in facts.select("copy") if not event["is_delivery"])
    yield from (key for key, count in publications.items() if count > 1 and key not in facts.reopened_keys)


@register_check
def find_forgotten_releases(facts: Facts) -> Violations:
    """The final listing has each release that anyone has seen, and no query denies one that has a receipt."""
    for key, manifests in facts.manifests_by_key.items():
        if manifests and key not in facts.releases and key not in facts.reopened_keys:
            yield key, manifests[0]
    names = {get_name(item) for _, item in facts.manifests}
    names |= {get_name(item) for _, item in facts.statuses if format_key(item) in facts.reopened_keys}
    yield from (copies[0] for name, copies in facts.copies.items() if copies and name not in names)


@register_check
def find_unreported_gaps(facts: Facts) -> Violations:
    """`store lost` warns if a store and the catalog have taken releases with them."""
    unknown_keys = [key for key, manifests in facts.manifests_by_key.items()
                    if manifests and key not in facts.releases and key not in facts.lost_keys]
    if not any("the catalog omits its files" in event["error"] for event in facts.select("losses")):
        yield from filter(facts.may_be_forgotten, unknown_keys)


@register_check
def find_wrong_answers(facts: Facts) -> Violations:
    """/v1/releases/ID and /v1/progress/ID agree with the receipts and with the final listing."""
    resolutions = facts.select("resolve")
    for event in facts.select("lookup", "progress"):
        key, state = event["key"], event["objects"][0].get("state")
        if event["status"] not in (200, 404, 409) or key in facts.reopened_keys or facts.may_be_stale(event):
            continue
        is_unresolved = any(answer["key"] == key and answer["end"] > event["start"] for answer in resolutions)
        if (state == "missing" or is_unresolved) and facts.may_be_lost(key):  # Listings omit an unresolved file.
            continue
        is_final = state in UNRELEASED_STATES or event["status"] == 409
        if (key not in facts.releases if state == "released"
                else facts.receipt_times[key] < event["start"] or (is_final and key in facts.releases)):
            yield event


@register_check
def find_missing_copies(facts: Facts) -> Violations:
    """The tenant gets each release, unless `store lost` lists it."""
    for key, item in facts.releases.items():
        if not facts.copies[get_name(item)] and key not in facts.lost_keys:
            yield item


@register_check
def find_repeated_copies(facts: Facts) -> Violations:
    """Only a rollback of the catalog repeats a delivery, and only one that its backup lacks."""
    reopened_names = {get_name(item) for _, item in facts.statuses if format_key(item) in facts.reopened_keys}
    for name, copies in facts.copies.items():
        for first, second in zip(copies, copies[1:]):
            is_excused = facts.may_lack_backup(first) or facts.may_be_stale(second, "two_primaries")
            if name not in reopened_names and not (second["is_delivery"] and is_excused):
                yield first, second


@register_check
def find_needless_interventions(facts: Facts) -> Violations:
    """`deliver --abandon` or `--again` is needed only after such a rollback, or for an upload to a bucket."""
    for event in facts.select("intervention"):
        if not event["is_bucket"] and not any(map(facts.may_lack_backup, facts.copies[event["name"]])):
            yield event


@register_check
def find_wrong_losses(facts: Facts) -> Violations:
    yield from (key for key in facts.lost_keys if not facts.may_be_lost(key))


@register_check
def find_wrong_final_states(facts: Facts) -> Violations:
    """Each state without a release has its cause, and no release follows it."""
    evictable_keys = {format_key(event["files"][0]) for event in facts.select("send") if event.get("is_evictable")}
    causes = {"cancelled": facts.cancelled_keys | evictable_keys, "evicted": evictable_keys, "failed": set()}
    causes["conflict"] = causes["cancelled"] | {key for key, items in facts.manifests_by_key.items() if items}
    # The cancellation that follows a conflict is no cause of that conflict.
    causes["cancelled"] |= {event["key"] for event in facts.select("cancel")} & causes["conflict"]
    for event, item in facts.statuses:
        if item["state"] in causes and (format_key(item) not in causes[item["state"]] or facts.is_released(item)):
            if item["state"] == "failed" or format_key(item) not in facts.reopened_keys:
                yield event["node"], item


@register_check
def find_wrong_ledger_outcomes(facts: Facts) -> Violations:
    """A confirmed `fleet cancel` reports the file ID's permanent outcome."""
    for event, item in facts.list_objects("command"):
        if item["is_confirmed"] and item["ledger_outcome"] and event["key"] not in facts.reopened_keys:
            if (item["ledger_outcome"] == "released") != bool(facts.manifests_by_key[event["key"]]):
                yield event


@register_check
def find_lost_commands(facts: Facts) -> Violations:
    """Every ground node knows a confirmed command, which ends with one result."""
    confirmation_times: dict[str, float] = {}
    for event, item in facts.list_objects("command", "result"):
        if item["is_confirmed"]:
            confirmation_times[item["id"]] = min(event["end"], confirmation_times.get(item["id"], event["end"]))
        if item["state"] in ("succeeded", "failed") and facts.commands.get(item["id"], item)["state"] != item["state"]:
            yield item, facts.commands[item["id"]]
    for event in facts.select("result"):
        is_confirmed = confirmation_times.get(event["id"], event["start"]) < event["start"]
        if event["status"] == 404 and is_confirmed and not facts.may_be_stale(event):
            yield event
    for event, page in facts.list_objects("final_commands"):
        finished_ids = {item["id"] for item in page["commands"] if item["state"] in ("succeeded", "failed")}
        yield from ((event["node"], command_id) for command_id in confirmation_times.keys() - finished_ids)


@register_check
def find_wrong_cursors(facts: Facts) -> Violations:
    """A reader gets only its tenant's releases, each before its receipt, and twice only after a rollback."""
    receipts = sorted(((time, key) for key, time in facts.receipt_times.items()), reverse=True)
    for reader in {event["reader"] for event in facts.select("cursor")}:
        prefix = "" if reader == "command" else f"{reader}/"
        pending = [(time, key) for time, key in receipts if key.startswith(prefix) and key not in facts.reopened_keys]
        listing_times: dict[str, float] = {}
        for event in (event for event in facts.select("cursor") if event["reader"] == reader):
            for key in map(format_key, event["objects"]):
                is_repeated = key in listing_times and not facts.has_rollback(listing_times[key], event["end"])
                if not key.startswith(prefix) or (is_repeated and key not in facts.reopened_keys):
                    yield "foreign or repeated", reader, key, event["start"]
                listing_times[key] = event["start"]
            is_complete = has_succeeded(event) and not event.get("has_more") and not facts.may_be_stale(event)
            while is_complete and pending and pending[-1][0] < event["start"]:
                if (key := pending.pop()[1]) not in listing_times:
                    yield "omitted", reader, key, event["start"]


@register_check
def find_wrong_webhooks(facts: Facts) -> Violations:
    """Each delivery and each whole product has a signed event with one ID, and a product's follows its members'."""
    members = {event["product"]: {file["name"] for file in event["files"]}
               for event in facts.select("send") if "product" in event}
    event_ids: dict[tuple[str, str], set[str]] = defaultdict(set)
    announced: set[str] = set()
    permanent_keys = facts.releases.keys() - facts.reopened_keys
    for event in facts.select("webhook"):
        data = event["data"]
        subject = data["product"] if event["type"].startswith("product.") else get_name(data)
        event_ids[event["type"], subject].add(event["id"])
        is_early = event["type"] == "product.completed" and not members[subject] <= announced
        is_false = event["type"] in ("file.cancelled", "file.evicted") and format_key(data) in permanent_keys
        if not event["is_signed"] or is_early or is_false:
            yield event
        if event["is_accepted"] and event["type"] in ("file.delivered", "product.completed"):
            announced.add(subject)
    exempt_names = {event["name"] for event in facts.select("intervention")}
    exempt_names |= {get_name(item) for _, item in facts.statuses
                     if format_key(item) in facts.lost_keys or format_key(item) in facts.reopened_keys}
    yield from (("several IDs", subject) for subject, ids in event_ids.items()
                if len(ids) > 1 and subject[1] not in exempt_names)
    expected = {name for name, copies in facts.copies.items() if copies and copies[0]["is_delivery"]} - exempt_names
    expected |= {product for product, names in members.items() if names <= expected}
    yield from (("no event", subject) for subject in expected - announced)


@register_check
def find_unlisted_acceptances(facts: Facts) -> Violations:
    """`fleet transfers` has each open file that a satellite had accepted by its complete_time."""
    end_times = {key: min(parse_time(item["release_time"]) for item in items)
                 for key, items in facts.manifests_by_key.items() if items}
    intervals = defaultdict(list)
    for event, item in facts.list_objects("send"):
        if facts.is_released(item) and format_key(item) not in facts.reopened_keys:
            intervals[event["node"]].append((format_key(item), event["end"], end_times[format_key(item)]))
    for event in (event for event in facts.select("open_files") if not facts.may_be_stale(event)):
        keys = set(event["keys"])
        for satellite in (item for item in event["satellites"] if item["complete_time"]):
            complete_time = parse_time(satellite["complete_time"])
            for key, start, end in intervals[satellite["node"]]:
                if start < complete_time and event["end"] < end and key not in keys:
                    yield event["node"], event["start"], satellite, key


@register_check
def find_failed_reads(facts: Facts) -> Violations:
    """At the end, every file verifies, and each one with two copies that no command has removed can be fetched."""
    yield from (event["error"] for event in facts.select("verify") if not has_succeeded(event))
    removal_time = max((event["end"] for event in facts.select("removal")), default=0)
    fetched_names = {item["name"] for item in facts.select("fetch")[-1]["objects"]}
    for item in facts.releases.values():
        is_kept = item["tenant"] == facts.two_copy_tenant and parse_time(item["release_time"]) > removal_time
        if is_kept and get_name(item) not in fetched_names:
            yield item
    yield from (event for event in facts.select("fetch") if has_succeeded(event) and event["file_ids"]
                and not event["objects"])


@register_check
def find_wrong_usage(facts: Facts) -> Violations:
    usage = {item["tenant"]: (item["file_count"], item["size_bytes"]) for _, item in facts.list_objects("usage")}
    for tenant in {item["tenant"] for item in facts.releases.values()}:
        sizes = [item["size"] for item in facts.releases.values() if item["tenant"] == tenant]
        if usage.get(tenant) != (len(sizes), sum(sizes)):
            yield tenant, usage.get(tenant), len(sizes), sum(sizes)


@register_check
def find_undocumented_results(facts: Facts) -> Violations:
    """No process crashes, and no request fails with an internal error. A service that is not a node may exit."""
    for event in facts.events:
        is_crash = event["kind"] == "exit" and (event["code"] not in range(7) or "-api" not in event["name"]
                                                and not event["name"].startswith("deliver-"))
        is_killed = event.get("exit_code") == -9 and event["is_stopped"]
        if is_crash or event.get("status") == 500 or (event.get("exit_code", 0) not in range(7) and not is_killed):
            yield event


@register_check
def find_timeouts(facts: Facts) -> Violations:
    """The deployment recovers from each fault, and drains at the end."""
    yield from facts.select("timeout")


def find_violations(events: list[Event]) -> dict[str, list[Any]]:
    errors = [event["text"] for event in events if event["kind"] == "audit_error"]
    if not events or events[-1]["kind"] != "end":
        return {"incomplete_record": errors or ["see audit.log"]}
    facts = Facts(events)
    violations = {"incomplete_record": errors} | {name: list(check(facts)) for name, check in CHECKS.items()}
    return {name: details for name, details in violations.items() if details}
