# A wrong clock disables the deletion guard, or extends `send-watched`

**Found by** the second tester of the operator's tools, a model. With a workstation 15 minutes ahead of the ground node, a queued `cancel --product` deleted the only copy
after its `resend` had failed. By reading, a fast workstation also let an unseen refusal permit a deletion, and let `send-watched` cover a file that changed after the signature.

**Cause.** All three compared the signer's clock with a ground node's. The command of a revoked operator also had the end time 1970.

**Fix.** The ground node that accepts a command stores what it knows with it: its own time, the refusals of the same deletion, and the copy commands that are pending.
The guard uses those IDs instead of clocks. A command's age counts from the earlier of the signature and the acceptance.

**Cost.** About 10 bytes for each waiting command, and 8 for each listed ID. A record that an older ground node has accepted or copied still used the signer's clock.
[Bug 1052](bug-1052-slow-clock-disables-the-product-guard.md) removes that and the list of pending commands.

**Test.** `ClockOfTheSignerDoesNotDecideWhetherARefusalWasSeen`, `ProductCancellationDependsOnAPendingCopyThatASlowClockEnds`
and `FastClockOfTheSignerDoesNotShortenTheAgeOfACommand`.
