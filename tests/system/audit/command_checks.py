"""Checks the history of command_run.py against docs/operations.md and the cursor of `releases list`.

kind      outcome
upload    confirmed or unknown: the operator uploaded version `size` of one file. `key` is the command's ID
withdraw  none: the operator tried to withdraw the command `key`
effect    none: version `size` appeared on the satellite
submit    accepted or unknown: a client sent the file `key`
cancel    the ledger_outcome of the operator's cancellation of the file `key`, or unknown
command   the state of the command `key` on the ground node `node`, at the end of the run
logged    none: `releases list --cursor` printed the file `key`
"""

from collections import Counter

from audit.history import History, select_events


def find_command_violations(history: History) -> dict[str, History]:
    uploads, effects, releases = (select_events(history, kind) for kind in ("upload", "effect", "release"))
    confirmed = [upload for upload in uploads if upload.outcome == "confirmed"]
    confirmed_versions = {upload.size for upload in confirmed}
    effect_counts = Counter(effect.size for effect in effects)
    release_counts = Counter(release.key for release in releases)
    log_counts = Counter(event.key for event in select_events(history, "logged"))
    withdrawn_ids = {event.key for event in select_events(history, "withdraw")}
    cancellations = select_events(history, "cancel")
    cancelled_keys = {event.key for event in cancellations}
    states = {(event.node, event.key): event.outcome for event in select_events(history, "command")}

    def has_expected_state(command_id: str, version: int) -> bool:
        expected = "withdrawn" if command_id in withdrawn_ids and not effect_counts[version] else "succeeded"
        has_expected_effect = bool(effect_counts[version]) == (expected == "succeeded")
        return has_expected_effect and {states.get((node, command_id)) for node, _ in states} == {expected}

    violations = {
        "wrong_command_state": [upload for upload in confirmed if not has_expected_state(upload.key, upload.size)],
        "repeated_command": [effect for effect in effects if effect_counts[effect.size] > 1],
        "reordered_command": [effect for index, effect in enumerate(effects) if effect.size in confirmed_versions
                              and any(earlier.size > effect.size for earlier in effects[:index])],
        "wrong_ledger_outcome": [event for event in cancellations if event.outcome != "unknown"
                                 and (event.outcome == "released") != (event.key in release_counts)],
        "lost_file": [event for event in select_events(history, "submit") if event.outcome == "accepted"
                      and event.key not in cancelled_keys and event.key not in release_counts],
        "wrong_log": [event for event in select_events(history, "release", "logged")
                      if (release_counts[event.key], log_counts[event.key]) != (1, 1)],
        "anomaly": select_events(history, "anomaly"),
    }
    return {check: events for check, events in violations.items() if events}
