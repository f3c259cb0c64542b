# Shares on intermediate commits of 0.3.0

[Figures of earlier commits](earlier-figures.md#cost-of-the-fixes-in-030) has those of the release.

`SEEDS="51 52 53" scripts/benchmark.sh simulated` on b760dff, with seeds that nothing was tuned on. All 42 runs of 600 satellites with a backlog
keep promise 4, and 20 of the 24 runs of 150 satellites. The table has the load scenarios, and those with a violation.

| Scenario | Median efficiency | Worst share ratio of each seed |
| --- | --- | --- |
| `nominal` | 0.948 | 0.925, 0.924, 0.891 |
| `saturated` | 0.948 | 0.910, 0.906, 0.875 |
| `huge_files` | 0.949 | 0.931, 0.935, 0.938 |
| `policies` | 0.948 | 0.898, 0.910, 0.905 |
| `small_flood` | 0.948 | 0.928, 0.911, 0.905 |
| `degraded` | 0.948 | 0.827, 0.875, 0.899 |
| `narrow_mesh` | 0.932 | 0.831, 0.818, 0.822 |
| `long_fades` | 0.921 | 0.855, 0.860, 0.849 |
| `cut_off_region` | 0.946 | 0.883, 0.881, 0.878 |
| `quarter_throttled_region` | 0.921 | 0.837, 0.867, **0.728** |
| `quarter_separate_planes` | 0.936 | **0.707**, **0.797**, **0.760** |

These runs are on 76ec06d, with further seeds that nothing was tuned on. One of the nine violates promise 4, [as that workload does in 2 of 13 runs](bugs/bug-1684-file-in-the-last-second-of-a-window.md).

| Scenario | Seeds | Efficiency | Worst share ratio of each seed |
| --- | --- | --- | --- |
| `degraded` | 57, 59 | 0.948, 0.946 | **0.788**, 0.860 |
| `narrow_mesh` | 57 | 0.930 | 0.815 |
| `long_fades` | 57, 58, 59 | 0.919, 0.919, 0.917 | 0.821, 0.864, 0.842 |
| `cut_off_region` | 57, 58, 59 | 0.944, 0.946, 0.947 | 0.810, 0.889, 0.900 |

The scenarios of 150 satellites ran on 18c335c with the new seeds 61, 62 and 63. Of the 24 runs with a backlog, 21 keep promise 4.

| Scenario | Median efficiency | Worst share ratio of each seed |
| --- | --- | --- |
| `quarter_nominal` | 0.946 | 0.917, 0.921, 0.935 |
| `quarter_saturated` | 0.948 | 0.912, 0.914, 0.882 |
| `quarter_degraded` | 0.940 | 0.884, 0.916, 0.805 |
| `quarter_narrow_mesh` | 0.934 | 0.890, 0.842, 0.816 |
| `quarter_long_fades` | 0.918 | 0.837, 0.852, 0.864 |
| `quarter_cut_off_region` | 0.945 | 0.867, 0.889, 0.909 |
| `quarter_throttled_region` | 0.936 | 0.836, 0.876, 0.869 |
| `quarter_separate_planes` | 0.930 | **0.741**, **0.783**, **0.628** |
