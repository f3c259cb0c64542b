# Bug 113: a running node deleted a pack that was put back

**Found.** By the tester of the spool, a model. A pack was missing at the start and was put back. The replacement of one
of its ten files unlinked it with the other nine.

**Cause.** Erasing an entry created an empty layout for an unknown pack, which then counted as empty.

**Fix.** A pack without a layout is left alone, and the next start erases the entry. Two related choices of the start
are fixed too: a restored copy with a changed status displaced its verified replacement, and a `failed` copy could count
as the second copy that justifies a deletion.

**Cost.** None.

**Test.** `SpoolConfirmationTest.PackThatReturnsToARunningSpoolKeepsItsOtherFiles` and
`RestoredCopyDoesNotDisplaceItsReplacement`.
