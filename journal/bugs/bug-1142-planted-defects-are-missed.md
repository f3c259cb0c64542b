# Bug 1142: three planted defects were missed

**Found by** a run of `scripts/check-planted-defects.sh` at f78780d. No checker, fault or seed has changed.

| Patch | Cause | Fix | Failing seeds |
| --- | --- | --- | --- |
| `no-pack-fsync` | The commit marker's sync follows, and covers the entry. The patch only let a marker precede a torn entry, which seed 102 showed as a false alarm | It removes both syncs | 52 of 300 |
| `silent-drop` | The patch gave every dropped file the sequence 0, so two collided in the sender's queue | It gives each its own | 80 of 300 |
| `no-read-back` | A flipped bit of a staged file matters only in a range that is already written, so 300 seeds miss it about once in 8 | Two patches, one for the checksums and one for the SHA-256. A case of `ReadBackComparisonTest` catches each | No seeds |

The unpatched sender cannot reach the abort of `silent-drop`. By the code, `RecordTable::allocate_sequence` gives each record its own sequence,
recovery makes repeated ones distinct, and unfinished uploads count from 2^62.

**Wrong guess:** the later SHA-256 comparison hid `no-read-back`. Without it, 300 seeds still passed.
The first fix removed both comparisons and ran 2,000 seeds, of which 14 failed. A reviewer noted that this showed neither defect alone.

**Cost.** None in the product.

`test_planted_defects.py` checks in CI that every patch applies.
