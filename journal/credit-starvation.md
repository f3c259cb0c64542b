# Stations without credit after a ground node's restart

## Problem

`emulate faults --scale 0.01`, seed 11, scored a share ratio of 0.359 at commit 5d87b50. Every file arrived, but one took 83 s in
place of 2. In `resources.csv`, some stations' buffers stayed at one value for minutes after a ground node had restarted, and all of
them had high port numbers. The simulator showed the same stations at 73abed5, so the fault was older. Earlier runs had passed
because data flowed around those stations.

## Cause

A node's credit pool gave its free symbols to the ports in index order. A port's recent peak limit stays committed for a second or
two, so under fluctuating traffic there are never enough free symbols, and the first ports took them all. A session that opened late
on a high port kept a limit of 0. That station's queue for the ground node then filled its whole buffer.

Loop handling ([backlog-start.md](backlog-start.md)) made it visible: looped data took the fewest hops without a window, so it
piled up in front of the blocked station.

## Options

| Option | Result |
| --- | --- |
| Always grant the reserve | Not built. Repeated sessions could then exceed the buffer |
| Reserves first, then the rest in order | Not built. The last ports would stay at their reserve |
| Divide free symbols in proportion to the deficits | Kept. Looped data also obeys windows now, and otherwise follows the plan |

| First 130 s of `faults`, simulated | 73abed5 | 5d87b50 | Both changes |
| --- | --- | --- | --- |
| Efficiency | 0.862 | 0.846 | 0.907 |
| Fullest buffer at 115 s, MB | 2.5 | 2.4 | 1.3 |

## What remains

With real processes, seeds 11 and 13 now pass, and seed 12 scores 0.753. No buffer is stuck there. One tenant's share rises from 3 to
30 MB/s twice, for 3 s each time, and it gets 8 to 14; the fleet then decodes 29 of 47 MB/s. The level would have to rise faster, or
sources would have to use idle downlinks beyond their admission limit. Neither has been tried.
