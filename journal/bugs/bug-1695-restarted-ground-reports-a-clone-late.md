# A restarted ground node reports a cloned key up to two minutes late

**Found by** `simulate-faults --catalog --seed 2108316` at d5267168, as three files that were unfinished 120 s after the last fault. It is open.

**Cause.** The catalog has no part in it. The restore of the ground restarts all ground nodes, whose registries are soft state.

| Time | Event |
| --- | --- |
| 299.5 s | All ground nodes restart, and so does the clone of `sat-4` |
| 359.5 s | The first announcement of `sat-4` arrives. It shows an overlap of 59.8 s with the clone. A single announcement may have been delayed by 60 s, so a restart could explain that |
| 419.8 s | The second one confirms the start time, and the ground nodes raise `identity` |
| 419.8 s | The operator replaces the key, and submits the acknowledged files again |
| 420.0 s | The trial ends with three of those submissions unanswered |

All 19 rows had been acknowledged by 305 s. With two satellites, the longest delay over six phases of the announcements is 61 s without a restart of the ground node, and 111 s with one.

**Options.** None is applied, and the seed still fails.

| Option | Assessment |
| --- | --- |
| Tolerate a delay of 50 s | The report comes at 359.5 s and the seed passes, which confirms the cause. But a restart behind a queue that stalls for 50 to 60 s would be reported as a clone |
| Announce every 45 s | Not built. The bound would be 90 s, for a third more announcements |
| A ground node asks for a second announcement when an overlap is unconfirmed | Not built. It removes the cause, and needs a new message that older nodes ignore |
| Start the trial's 120 s at the operator's last action | Rejected, because the trial would no longer bound the time to a report |

**Test.** `RestartOfTheGroundNodeDelaysNoReportOfAClone` is expected to fail.

**What remains.** Build the request, and add the seed to the fixed seeds.
