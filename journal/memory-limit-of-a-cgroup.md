# A satellite under a real cgroup memory limit

**Question.** Admission uses a third of the memory limit, but only process limits had been tested.

**Method.** A satellite ran in a cgroup (version 1) without a link. 32 clients submitted files until each was refused. Then it was killed,
restarted and drained through a station and a ground node outside the cgroup. One run each, on 4cfaa13.

| Limit | Files | Accepted | Resident MiB when full, restarted and drained |
| --- | --- | --- | --- |
| 128 MiB | 100 bytes | 27,858 | 40, 41, 111 |
| 128 MiB | 100 bytes, names of 800 bytes | 10,428 | 35, 37, 95 |
| 256 MiB | 200,000 bytes | 55,474 | 173, 80, 141 |

**Result.** The kernel killed nothing, and every accepted file was released. Relays and ground nodes were not limited: their
buffers follow their settings, not the cgroup. test_memory_limit.py checks both versions of the kernel's interface on a mock hierarchy.
