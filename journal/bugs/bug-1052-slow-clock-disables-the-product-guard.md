# A slow clock lets `cancel --product` delete the only copy

**Found by** the second tester of the command fixes, a model. The deletion ran seconds after a `resend` had failed, if one ground node or both stations had been 15 minutes slow.
The second case was a regression of [bug 844](bug-844-fast-clock-expires-commands.md).

**Cause.** The guard ignored copy commands that had ended 10 minutes earlier, and one clock had dated that end while another judged it.
[Bug 1042](bug-1042-clocks-decide-a-deletion.md) had exempted only the pending ones.

**Fix.** The guard reads no time. A product's deletion depends on every earlier copy command of the tenant on that satellite.
Only a refusal that the accepting ground node had recorded permits the repetition, so the fallback to the signer's clock is gone too.

**Cost.** After a failed copy, the deletion of each product of that tenant and satellite needs one repetition, through an upgraded ground node.
That ends when the copy command leaves the 16 MiB of finished commands, which is also the limit of the guard's memory.

**Test.** `ProductCancellationIsRefusedOnceForAFailedCopyOfAnyAge`.
