# Many machines

## The question

Does the fleet hold its real load (`steady` at 17 Gbit/s, plus a burst of 2,000 open transfers) with every promise kept,
on separate machines and disks, while a machine that holds satellites loses power and another is cut off?

One 32-core machine cannot answer it. `steady` keeps up there at about a quarter of its rate (journal/one-machine.md),
and killing a process on it loses no unsynced write.
