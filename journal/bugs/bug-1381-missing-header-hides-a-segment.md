# Bug 1381: without its first symbol, a slow segment decoded nothing for a minute

**Found.** By the fixer of the mesh, a model, who traced fleet 80057 with other queue lengths. A tenant with a standing backlog got 0.27.

**Cause.** The ground attributes no symbol until it has the stream's header in row 0. That row waited in a stranded queue, and a source repairs only after
the whole first pass, which took 48 s at that tenant's share. The stranded data had also raised the repair timeout to 30 s.

**Fix.** If a report shows other symbols, but an incomplete generation 0 two seconds after its deadline, the source repeats row 0 once. That run then gets 0.80.

**Failed.** Repairing generation 0 at the usual timeout changed nothing, because the timeout grew faster than the delay.

**Cost.** At most one symbol for each segment.

**Test.** `RepairTest.LostHeaderIsRepeatedDuringALongFirstPass`.
