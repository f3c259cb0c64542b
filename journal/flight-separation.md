# Separating flight, ground and testbed code

## Problem

A satellite ran the one executable, which held the simulator, fake credentials, the certificate authority and an S3 client.
`transfer`, `storage` and `daemon` each mixed both ends, so no library boundary could keep them out.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How the daemon loses its ground roles | The executable passes a factory for each role that it links | A preprocessor switch would compile the daemon twice, and the tests would cover only one result |
| What `emulate` runs for a satellite | `crossflow node`, which calls the same flight libraries | The link impairment runs inside the node's process, so `crossflow-flight` would need testbed code or a plug-in. A third executable would have to be copied to every host |
| How the rule is enforced | One order of all directories: flight, then ground, then testbed | A second list of forbidden pairs would repeat the first |
| The flight package's command | A link named `crossflow`, so the unit and the manual stay the same | A second unit |
| Byte counts | An alias of a 64-bit integer, beside a real `Rate` class | A class, which every span, offset and protobuf field would have to unwrap |

Four definitions had tied the source to the ground: the delivery key, S3's limits on parts, the receiver's counters and the
mapping of a ledger record to an outcome. Moving them was enough. The stripped flight executable has 4.5 MB.

## What the testbed injects

The first separation left branches for the testbed in flight code. Each is now an interface whose default is the product, or is gone.

| Was in flight code | Now |
| --- | --- |
| Eight tests for `[emulation]` in the configuration and the daemon | `NetworkDriver` reads and opens the ports. The testbed derives from it |
| Seven metrics that were always 0 on a satellite | `EmulatedCounters`, which a node's report carries by name as `driver` |
| `omitted_bytes` in every `DatagramSink` | A link appends the full datagram, and the simulated interface keeps only a data packet's framing |
| Files without bytes | A `PayloadHandler` of the simulator |

Two parameters stay. `SymbolFormat::has_payload` sets the size of a symbol's buffer to 0, in one expression. Without it, a simulation would allocate the
relay buffers of the whole fleet, up to 75 GiB for 600 satellites, and an injected allocator would add a virtual call to every packet.
`SpoolWriter::append_zeros` (7 lines) lets the real spool account for a file without writing it. No key or option of a node can set either.

## What the move found

Two classes were named `TransferEvents`. The optimized build inlined one destructor and so hid the violation of the
one-definition rule; the first unoptimized build crashed at every shutdown. `tests/test_type_names.py` now looks for such pairs.

## Testing upgrades

The first idea was to store what the released commit writes as fixtures. That cannot test the watch index, whose entries hold inodes
and change times. CI therefore builds the released commit, which costs 18 core-minutes without a compiler cache, and kills it with
transfers in progress. Deleting the watch index between the two versions makes that test fail.

## The testbed's own executable

`crossflow` still linked the testbed, so a ground node in production contained the emulated network and the baselines, and one configuration key turned them on.
Now `crossflow-testbed` has them, and `crossflow` executes it for the testbed's seven commands. Their code sizes are 15.0 and 13.4 MB, and that of `crossflow-flight` is 6.2 MB.

| Option for an emulated node | Result |
| --- | --- |
| `crossflow node` executes the testbed if its configuration has `[emulation]` or a baseline | No test or script changes, but a configuration key selects the program, and the file is parsed twice. Not built |
| The emulator preloads the emulated network as a plugin | The real executable runs, but needs a plugin interface in production. Not built |
| **`crossflow-testbed node`**, which is the same libraries with the hooks set | The launcher starts its own executable, as before. Two places in the system tests had to choose the executable |

The cost is that an emulation does not run the very file that is deployed. The system tests without emulated links do. `spool adopt` also reads the configuration, so the testbed has that command too.

## The packages under systemd

The three packages were installed into an overlay of a Debian 12 machine, whose own systemd 252 ran as process 1 of new namespaces. A satellite, a station, a ground node and a delivery ran under the packaged units.
These worked: a tenant's `send` and listing, a moving watch of another user's files, a reload, the restart after SIGKILL, `fleet set`, `rotate-key`, `fleet activate` of the flight package, a reinstallation, and a purge, which kept the state.
The testbed ran from its package. A running fleet of the package 0.3.0 was then upgraded with one `dpkg -i`: it migrated its store, and delivered a file that had waited in the spool. No test repeats this trial.

## Behavior in detail

- In `testbed`, `emulator` and `simulator` run a `scenario` over a common `link_model`, `run_record` checks and scores the run, and `report` draws it.
  `fault_trials` and `fleet_trials` are the random tests, and `baselines` holds the routing and coding modes that only measurements use. The testbed injects
  those through `node/common/baselines`, the emulated network as a `NetworkDriver`, and files without bytes as a `PayloadHandler`.
