# Bug 216: a marker with a future time covered new files

**Found.** By the tester of the leads, a model, with an ext4 image whose marker was an hour ahead.

**Cause.** Timestamps from both sides of a backward clock step were compared.

**Fix.** A marker that is ever seen more than 1 s ahead of the clock is recorded, and covers only files that are also ahead. Only
comparing it with the present was rejected: once the clock passes it, it would cover everything written meanwhile.

**Cost.** With a file server whose clock is further ahead, marked files wait for an operator.

**Test.** `test_marker_that_was_ahead_of_the_clock_covers_nothing_later`.
