# Rollouts with canaries

## The problem

`fleet set` took one satellite. A loop over 600 names needs a workstation that stays up until the last satellite returns, and `upload --all` showed the other
extreme: the ground sends every command at once, which for a restart takes every relay down together.

## Who paces it

| Option | Result |
| --- | --- |
| The operator's program signs one batch after another | Not built. No change on the ground, but an interrupted program ends the rollout, the page cannot start one, and nobody signs for a satellite that returns next week |
| The program signs all commands, each with a wave number | Not built. No new state, but the links re-pair every few minutes, so the waves are chosen for a mesh that is gone. A ground node also cannot tell a satellite that is out of contact from one that its wave has just broken |
| A rollout record, and ground nodes that sign | Not built. Only an operator's key may command a satellite |
| The program signs all commands, and the ground nodes hold each until they log its release (chosen) | One signed message with three limits, and one stored stage for each command. Satellites, also those of 0.3.0, need no change |

A rollout is only the commands that share a nonce. So the command log already gives it its durability, backup, order, expiry and withdrawal. The stage only
rises, so the ground nodes merge it by the maximum, and none is a leader. Canaries are the first satellites in contact, because a named one may be out of contact for hours.

## Which satellites may restart together

| Option | Result |
| --- | --- |
| Any, up to the limit | Two of three relays in a ring cut the third satellite off, and a satellite behind a restarting relay can miss its own confirmation |
| No two neighbors | Two parallel relays are not neighbors |
| A search of the mesh for each candidate | Exact, but quadratic, on the node's thread |
| The leaves of one spanning tree (chosen) | One search. Any set of leaves can be down together |

The tree starts at the stations, passes no active satellite, and passes a held one only where no finished one reaches. So the relays become leaves as their neighbors finish. A relay
that no path avoids restarts while no other satellite is active. `KeepsEverySatelliteOfATorusConnected` checks each step of 600 satellites with a separate search.

An active satellite that falls silent keeps its slot. Freeing it would let a version that kills satellites take the whole fleet, one slot at a time.

## 600 satellites

`benchmarks/fleet/measure_update.py --padding-bytes 50000` runs 600 satellite processes with their supervisors, 8 stations and a ground node. Crosslinks lose 10%, uplinks carry 0.25 Mbit/s,
and each second one satellite is killed or cut off for up to 10 s. The versions are shell scripts of 50 kB: one hangs, and one executes the real program. The soak time was 5 s, and the timeout 60 s.
This is one run on 10 cores of a shared machine with a load average of 250 to 470, so the times mostly measure the wait for a processor.

| Step | Half | 90% | End | Result |
| --- | --- | --- | --- | --- |
| Upload each version | | | 20 s, 18 s | |
| Activate the version that hangs | | | 66 s | 6 canaries rolled back, and 594 commands withdrawn |
| Activate the good one | 91 s | 147 s | 199 s | 595 succeeded, with at most 60 active. 5 were killed during their trials, and rolled back |
| Repeat that command | 29 s | 44 s | 56 s | 600 succeeded. Only the 5 restarted |

A second run, of 20602ea with the review's fixes, stopped the bad version after 65 s. The good one took 126 s, and 26 s more for five satellites that were killed in their trials. Its 1,275 files survived 125 kills and 130 isolations.

The first run had 186 kills and 167 isolations. All 1,492 accepted files were released once and intact. The limits alone need eleven steps, and a step needs the soak time and up to 5 s for the next copy of its command.

## What failed

- `fleet rollout list` was the first nested subcommand of `fleet`. CLI11 read `CROSSFLOW_SOCKET` for it although it was not selected, and so overwrote the `--socket` of every
  other `fleet` command. The test of the deployment guide found it. The filter for unselected commands is now recursive.
- The rank of a record was 0 until it was final, and the removal of an upload's contents tested for that. A released upload would have lost its contents.
- Each ground node raised a stage in its own table, and logged it afterwards, so two nodes with different telemetry each filled the limit: 2 canaries instead of 1 in
  `GroundNodesWithDifferentTelemetryShareOneLimit`. An append to the log is already conditional on its position. A release is now part of that one attempt only, and takes effect when it is read back.

## What remains

1. A canary of `roll-back` that does not run the named version succeeds without a trial. The limits and each satellite's own trial still apply.
2. A canary that loses power during its trial stops the rollout, because the version may be the cause. The operator repeats the command.
3. A canary is judged only by its own command. A version that returns to the mesh but delivers slowly passes.
4. The log keeps 16 MB of finished commands. A rollout that outlives its first results shows lower counts, and makes its late satellites canaries again.
5. A repetition also paces the satellites that already have the version, because only they know the hash of their upload.
6. Rollouts are not part of `simulate-faults`. The page uses the default limits.
