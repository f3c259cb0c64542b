# Processors in the simulator

## A prediction

For `full_size` at 35 Gbit/s, seed 11351, written before the real run's record was read: an efficiency of 0.84 (30.9 Gbit/s),
a small file's receipt after 1.1 s in the median and 3.3 s at p99, and a last receipt after second 160. The 48 ground hosts bind.
