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

Alternating with 8c0926d, on 32 cores without GFNI: `emulate saturated --scale 0.02` on seeds 11, 12 and 13, then
`node_targets.py --file-bytes 2000000000` with in-process impairment, the baseline's only method.

| Figure | fa2b981 | 8c0926d |
| --- | --- | --- |
| Efficiency | 0.952, 0.951, 0.952 | 0.950, 0.952, 0.952 |
| Worst share ratio | 0.870, 0.901, 0.932 | 0.893, 0.920, 0.915 |
| Small file p99, s | 14.2, 11.2, 7.2 | 4.2, 3.6, 3.0 |
| CPU seconds (only 8c0926d disables address randomization) | 1,503, 1,543, 1,459 | 1,454, 1,418, 1,419 |
| Largest satellite, MB | 42, 41, 40 | 52, 48, 47 |
| One file, Gbit/s | 4.03, 3.98, 4.03 | 3.67, 3.82, 4.63 |
| CPU for it, s/GB | 5.54, 5.33, 5.60 | 5.61, 5.59, 4.95 |
| Relay, Gbit/s per core | 3.50, 4.12, 3.94 | 4.05, 4.94, 4.15 |
| Portable relay | 3.33, 3.72, 3.83 | 3.94, 4.21, 3.70 |

The share ratio is below df51bd5's, which took capacity from bursts ([cut-off-regions.md](cut-off-regions.md)). The ranges of every
node figure overlap, and memory is 18% higher.

The same method, alternating with 5d87b50; and the first 75 s of `saturated`, alternating with 6129de9.

| Figure | fa2b981 | 5d87b50 | fa2b981, 75 s | 6129de9, 75 s |
| --- | --- | --- | --- | --- |
| Efficiency | 0.952, 0.951, 0.952 | 0.952, 0.948, 0.952 | 0.950, 0.951, 0.950 | 0.950, 0.951, 0.951 |
| Worst share ratio | 0.876, 0.866, 0.933 | 0.914, 0.920, 0.902 | 0.887, 0.890, 0.924 | 0.899, 0.926, 0.918 |
| Small file p99, s | 13.8, 11.1, 7.3 | 4.5, 3.5, 3.0 | 17.2, 12.9, 8.5 | 4.7, 3.8, 3.1 |
| CPU seconds | 1,451, 1,508, 1,497 | 1,428, 1,408, 1,490 | 712, 663, 653 | 653, 653, 628 |
| Largest satellite, MB | 41, 44, 41 | 52, 47, 45 | 46, 44, 44 | 52, 51, 50 |
| One file, Gbit/s | 4.08, 4.00, 4.21 | 4.12, 4.29, 4.08 | | |
| CPU for it, s/GB | 5.68, 5.53, 5.60 | 5.25, 5.07, 5.27 | | |
| Relay, Gbit/s per core | 4.47, 4.25, 4.28 | 4.50, 4.27, 4.26 | | |
| Portable relay | 3.56, 3.81, 3.44 | 3.84, 4.11, 3.91 | | |

The whole of `saturated` again, alternating with 8580485.

| Figure | fa2b981 | 8580485 |
| --- | --- | --- |
| Efficiency | 0.952, 0.951, 0.688 | 0.952, 0.952, 0.952 |
| Worst share ratio | 0.885, 0.847, 0.588 | 0.903, 0.919, 0.909 |
| Small file p99, s | 15.0, 12.1, unreleased | 4.3, 3.5, 2.9 |
| CPU seconds | 1,449, 1,376, 1,303 | 1,420, 1,329, 1,263 |
| Largest satellite, MB | 44, 45, 43 | 51, 54, 48 |

The baseline's third run took 70 s longer than the others. It had passed that seed three times, so I suspect the machine, and
do not count the difference as a gain.

On the 8-core machine of that day, one 4 GB file reached 4.69 and 4.02 Gbit/s, and small files 2,132, 1,501 and 1,513 a second.
In two alternating pairs, dc147bb moved the file at 4.56 and 4.60 Gbit/s for 5.53 and 4.96 s/GB, and 8580485 at 4.62 and 4.09
for 5.36 and 5.45. So the 6 Gbit/s target is met only on the faster machines.

That machine also lacked CPU time for `faults`: a quarter of the timers ran late, and efficiency was 0.83 to 0.86. All promises held
on the three seeds. Its recovery runs missed every target, and so did the run without a fault, so both were repeated on 32 cores.
