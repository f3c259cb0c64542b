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
The fixes were measured only together, and not on 600 satellites.

## Which of those falls are real

One run varies by 0.03, so each fleet was repeated with 16 seeds, and `quarter_separate_planes` 48 with 8.

| Mean share ratio | eda05ab | dae8397 | Verdict |
| --- | --- | --- | --- |
| `quarter_separate_planes` 48 | 0.638 | 0.625 | Noise; dae8397 spans 0.57 to 0.67 |
| 50284 | 0.820 | 0.818 | Noise; both span 0.75 to 0.86 |
| 50217 | 0.745 | 0.750 | Noise |
| 50028 | Not comparable with the old scorer | 0.584 | It spans 0.43 to 0.80, which includes the earlier 0.61 |
| 50024 | 0.810 | 0.773 | Real |

Seven changes were undone one at a time on 50024. Only the credit for queued symbols (bug 511) mattered. Contacts that differ from the plan count
as fades, so rounds plan a queue of up to 0.6 s, which too little credit had kept from forming. Without the queue for fades, the fleet gets 0.81.
The credit stays, because fleet 50433 gets 0.48 without it, and `ContactsOfTenSecondsCostNoShare` is expected to fail.

| Failed attempt | 50024 | 50433 |
| --- | --- | --- |
| Credit for at most 0.05 or 0.25 s of queue | 0.79, 0.77 | 0.62, 0.82 |
| Credit only for the other ports' queues | 0.81 | 0.31 |
| An absolute allowance of 0.2 s | 0.80 | 0.68 |
| No fade after a planned end; after an outage of over 0.5 s | 0.77; 0.78 | Not run; 0.83 |
