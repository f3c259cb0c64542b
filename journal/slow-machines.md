# Slow machines in the testbed

## The question for five real machines

Does the full-size procedure work on separate machines: one start time, a store on each ground host, the nodes of a541ae8 under today's launcher, a
database, a host at a quarter of its speed, a partition, and a real power loss with `--resume`? One machine cannot show it, and a minute of 128 machines costs 8.5 core-hours.
