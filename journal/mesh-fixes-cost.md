# What the fixes of bugs 501 to 516 cost

Simulated without payload, and with the corrected scorer on both sides. The random fleets are those of seeds 50001 to 50500 that have at most 100 satellites
and a backlog. Some of them were traced for these fixes, so they are not unseen.

| | Efficiency before | After | Share ratio before | After |
| --- | --- | --- | --- | --- |
| 462 random fleets, mean | 0.952 | 0.952 | 0.917 | 0.921 |
| Those under 0.80 | | | 16 | 7 |
| `grid_duty30`, mean of three seeds | 0.954 | 0.955 | 0.816 | 0.809; one seed has 0.791 |
| `quarter_separate_planes` 48 | 0.940 | 0.940 | 0.687 | 0.571 |
| `quarter_throttled_region` 49 | 0.942 | 0.940 | 0.572 | 0.578 |
| `quarter_separate_planes` 50 | 0.937 | 0.937 | 0.712 | 0.714 |

The seven are 50318 (0.43), 50028 (0.51), 50217 (0.71), 50361 (0.73), 50225 (0.76), 50024 (0.78) and 50284 (0.79). The last two passed before, at 0.82 and 0.86.
These two falls and that of seed 48 were not traced. The fixes were measured only together, and not on 600 satellites.
