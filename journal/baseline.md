# Baseline

Commit **fa2b981** is the first at which `emulate` delivered files end to end through 643 processes. Its first run,
20 s of `saturated` at scale 0.01 on an overloaded 8-core machine, released 1,409 of 2,588 files at an efficiency of 0.598.
`policies` and `degraded` were not run at that commit.

On 32 cores, alternating with df51bd5: `setarch -R crossflow emulate saturated --scale 0.02 --drain 5`, seeds 11, 12, 13.

| Figure | fa2b981 | df51bd5 |
| --- | --- | --- |
| Efficiency | 0.952, 0.952, 0.952 | 0.952, 0.952, 0.951 |
| Worst share ratio | 0.879, 0.875, 0.927 | 0.933, 0.944, 0.940 |
| Small file p99, s | 15.9, 11.1, 7.3 | 4.1, 3.6, 3.1 |
| CPU seconds | 1,375, 1,225, 1,208 | 1,317, 1,221, 1,199 |
| Largest satellite, MB | 42, 45, 43 | 45, 48, 45 |
| Files not yet released | 945, 762, 797 | 996, 808, 822 |

The baseline was already at the header limit on this scenario. Later work bought fairness and latency, for 6% more memory.

Alternating with 31d6938: `benchmarks/node/node_targets.py`, on a processor without GFNI.

| Figure | fa2b981 | 31d6938 |
| --- | --- | --- |
| One 2 GB file, Gbit/s | 4.01, 3.69, 3.33 | 3.67, 3.55, 3.40 |
| CPU for it, s/GB | 5.79, 6.62, 7.14 | 6.28, 6.77, 6.64 |
| Relay, Gbit/s per core | 4.02, 3.33, 3.56 | 3.69, 4.07, 3.28 |
| Small files a second | 2,132, 1,885, 1,899 | 2,493, 2,050, 2,249 |

Only the median for small files lies outside the baseline's range.
