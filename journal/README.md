# The decision journal

Each entry has one decision: the problem, the options with their measurements, and what failed. Entries describe the code of their time, with
its paths; [the manual](../README.md#manual) describes today's. A section "Behavior in detail" has the rare cases that the manual omits.
Before [One ledger](one-ledger.md), the ledger consisted of files in the stores. [`bugs`](bugs/) has a note for each bug, and
[`experiments`](../experiments/README.md) has the code of rejected designs.

## Coding and links

- [Field kernel and decoder](coding-kernel.md)
- [Coding modes and mixtures ahead of feedback](coding-modes.md)
- [Cut-through recoding](cut-through.md)
- [Early release of a handoff](early-release.md)
- [Generation size, handoff size and MTU](handoff-size.md)
- [Streams, segments and generations](stream-format.md)
- [Link feedback and framing](link-feedback.md)
- [The wire format](wire-format.md)
- [Link security](link-security.md)
- [Encryption from the satellite to the ground](end-to-end-encryption.md)
- [Review of the keys and the stream cipher](key-review.md)
- [Replacing the CA over the mesh](authority-replacement.md)
- [Capacity estimation and pacing](capacity-estimation.md)
- [Congestion control on shared bottlenecks](congestion-control.md)
- [Rare early packets on a lossy backhaul](early-packets.md)
- [Long fades and MTU black holes](long-fades.md)
- [Thin uplinks](thin-uplinks.md)
- [Receive-only stations](receive-only-stations.md)
- [When the source repairs](end-to-end-repair.md)
- [Redundancy across paths](path-redundancy.md)

## Forwarding and bargaining

- [Forwarding](forwarding.md)
- [Bargaining against fewest-hops routing](routing.md)
- [A strong baseline: backpressure with fair queueing](backpressure.md)
- [Direct allocation instead of prices](direct-allocation.md)
- [A faster solver, and its time in the simulator](faster-solver.md)
- [The order of a tenant's files](file-order.md)
- [Two time scales](two-time-scales.md)
- [Review of local rounds and deadlines](local-rounds-review.md)
- [Keeping the prices behind a switch](prices-switch.md)
- [Border coupling and the fleet-wide level](border-coupling.md)
- [Rounds: domain size, round period and control delay](control-rounds.md)
- [Keeping link state within its domain: measured, not built](domain-summaries.md)
- [The demand estimate, and latency on a lightly loaded mesh](demand-estimate.md)
- [The first second of a backlog](backlog-start.md)
- [Starting a file at once, and who repays its delay](immediate-start.md)
- [Feeding a tenant's shortfall back](tenant-compensation.md)
- [Shares under changing load and a changing tree](share-dynamics.md)
- [A floor under each share: measured, not adopted](share-floor.md)
- [A floor for a tenant that has fallen behind](shortfall-floor.md)
- [Sources and links that cannot use their allocation](usable-rates.md)
- [A sudden load with a slow solver](load-jumps.md)
- [Late rounds, splits and merges](splits-and-merges.md)
- [Short backlogs and cut-off regions](cut-off-regions.md)
- [Fair queues in the relays: measured, not adopted](fair-relay-queues.md)
- [Express data behind bulk data](express-credit.md)
- [Dividing the relay buffer](relay-buffer-sizing.md)
- [Stations without credit after a ground node's restart](credit-starvation.md)
- [Why random fleets failed](fleet-failures.md)
- [What the fixes of bugs 501 to 516 cost](mesh-fixes-cost.md)
- [Shares on intermediate commits of 0.3.0](shares-during-the-fixes.md)

## The satellite

- [The spool](spool.md)
- [A policy for a full spool](full-spool.md)
- [A spool that describes itself](self-describing-spool.md)
- [Admission reserves what a file needs](five-years-untouched.md)
- [Intake: fewer copies, and sending before the acceptance](streaming-intake.md)
- [The client API and watched directories](client-api.md)
- [What proves that a file is finished](finished-files.md)
- [Proving that a file is finished](unfinished-files.md)
- [A watch takes a file on its producer's statement](watch-by-statement.md)
- [Protected paths, and a service without private mounts](protected-paths-and-shared-mounts.md)
- [A node restarts by `exec`](restart-by-exec.md)
- [A node with a missing resource, and its tenants](degraded-nodes.md)
- [A satellite under a real cgroup memory limit](memory-limit-of-a-cgroup.md)

## The ground

- [Scaling the ground out](ground-scale-out.md)
- [Stations that reach only some ground nodes](partial-backhaul.md)
- [Any ground node takes any batch](backhaul.md)
- [One backhaul design for every fleet](default-backhaul.md)
- [A review of slow stores, slow ground nodes and dialing](slow-ground-review.md)
- [Dialing when addresses change](dialing-review.md)
- [Slow ground nodes](slow-ground-nodes.md)
- [The release protocol](release-protocol.md)
- [SQL drivers, queries and delivery on the catalog](catalog-queries-and-delivery.md)
- [The ground's record of every accepted file](acceptances.md)
- [The catalog's release protocol](catalog.md)
- [Keeping the promises of 0.3.0 on the catalog](delivery-promises.md)
- [Review of deliveries, queries and the exported log](delivery-review.md)
- [The ground's rates with the catalog](ground-rates.md)
- [A review of the catalog on real processes](catalog-review.md)
- [The catalog as the default: its location, restarts, losses and stores](catalog-operations.md)
- [The catalog's backup in its stores, and a second review](catalog-second-review.md)
- [Two copies](two-copies.md)
- [One ledger](one-ledger.md)
- [Migrating the stores of earlier versions](migration.md)
- [Store format 2: verified bytes, proved publications and few requests](store-format-2.md)
- [Evidence of a publication, and marks for file IDs](publication-evidence.md)
- [Five years of records](record-packs.md)
- [Store identity, tenant access, and checks of keys and plans](store-identity.md)
- [Store faults that affect only some files](store-faults.md)
- [Slow stores: queues on the ground, and a window for large writes](slow-stores.md)
- [Choosing and leaving a store](store-choice.md)
- [Thirty-two ground nodes on one catalog](shared-store-checks.md)
- [The speed of the delivery stores](store-speed.md)
- [Disk I/O of the delivery store](storage-io.md)
- [Small files into a directory store](small-files.md)
- [S3 credentials and signatures](s3-credentials.md)
- [The release log, and tenants' own destinations](tenant-delivery.md)
- [Tenant delivery under faults](delivery-faults.md)

## Operations

- [Telemetry, commands and uploads](operations.md)
- [Commands as data](command-log.md)
- [Rollouts with canaries](rollouts.md)
- [Activating software, and adding watches from the ground](software-activation.md)
- [Spreading policy, revocations and contact plans](fleet-documents.md)
- [The report and the operations page](pages.md)
- [Operating a fleet: a new user's trial, and 600 satellites](operator-trial.md)

## Speed

- [Where the time goes at full size](full-size-runs.md)
- [The time of every command and route](command-times.md)
- [Baseline](baseline.md)
- [Figures of earlier commits](earlier-figures.md)
- [What limits one node](node-speed.md)
- [The cost of a byte](byte-cost.md)
- [The passes over a byte at both ends](passes-at-the-ends.md)
- [Hard traffic, and the size of one ground machine](hard-traffic.md)
- [The link layer's CPU cost at 10 Gbit/s](relay-speed.md)
- [Packets that a hop only authenticates](ciphertext-packets.md)
- [Shards against the pipeline](relay-shards.md)
- [Several cores for one node's packets](packet-threads.md)
- [Runs of packets, and lanes](packet-lanes.md)
- [Review of runs and lanes](packet-lanes-review.md)
- [Lanes that run between the steps](independent-lanes.md)
- [The MAC of a packet without AVX-512](packet-mac.md)
- [What a hop costs a lightly loaded satellite](hop-cost.md)
- [Fewer wake-ups of a busy satellite](step-coalescing.md)
- [Memory layout, slow deletion and the measuring method](node-memory-layout.md)
- [The event loop and the emulated network](event-loop.md)
- [The CPU time of an idle node](idle-cost.md)

## The testbed

- [How the simulator advances time](simulator.md)
- [Processors in the simulator, and ten times the load](simulated-processors.md)
- [The emulator and its checker](emulator.md)
- [The inputs, scores and outputs in detail](testbed-details.md)
- [The whole fleet on one machine](one-machine.md)
- [Many machines](many-machines.md)
- [Slow machines in the testbed, and the full-size procedure](slow-machines.md)
- [Late polls on real machines](late-polls.md)
- [Packed datagrams between the hosts of an emulation](packed-datagrams.md)
- [The largest and fastest fleets](long-simulations.md)
- [Testing allocation on random fleets](random-fleets.md)
- [Randomized fault simulation](fault-simulation.md)
- [Testing operator mistakes](operator-mistakes.md)
- [Fuzzing and sanitizers](fuzzing.md)

## Structure and reviews

- [Separating flight, ground and testbed code](flight-separation.md)
- [A manual of 24,000 words](manual.md)
- [One mechanism for each job](one-mechanism.md)
- [Unused code, and code for peers before 0.3.0](unused-code.md)
- [Assumptions about Linux, SQLite, OpenSSL and S3](assumptions.md)
- [The manual's caveats of a wrong result or a loss](caveats.md)
- [Removing the causes of known issues](known-issue-causes.md)
- [Independent promise check](promise-check.md)
- [The promises, and what checks each](promises.md)
- [The audit of a whole deployment](audit.md)
- [Reading the newest code behind the promises](audit-reading.md)
- [Review of the open gaps, the checkers and the newest code](final-review.md)
