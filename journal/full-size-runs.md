# Where the time goes at full size

`full_size` has 600 satellites, 40 stations, 32 ground nodes and 32 MinIO stores, as 672 processes on 128 virtual machines of 4 cores.
[The procedure](slow-machines.md) is the same for every run.

## The questions

One machine carries a tenth of this load, so only real machines can answer these:

1. Do the queues for slow stores and the steering around slow nodes keep the downlinks busy at 17 Gbit/s, and what do they do to the worst share?
2. Does the catalog, which chooses each file's store by load, remove the small files' wait and the tail of the large ones?
3. What binds next?
