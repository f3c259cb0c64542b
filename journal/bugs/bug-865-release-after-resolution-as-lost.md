# A paused node published an attempt that was resolved as lost

**Found by.** The tester of the store's fixes, a model.

**Symptom.** In a mixed fleet, an older node saw a claimed file as unresolved. After `store resolve --as lost`, the tenant got the
replacement, and then the paused node's workspace.

**Cause.** An older node cannot see or revoke a claim (bug 107), and the rename ignored the loss marker.

**First fix.** The node read the loss marker directly before the rename. A pause between those two calls still released the file twice.

**Fix.** The publisher competes for the attempt's replacement record, with an empty text, before its rename. An older node can still write
the loss marker, but cannot replace or cancel the attempt, because that text is no attempt ID. An upgraded node believes only its own marker
`workspace-lost` behind such a fence. It elects the successor in a record of its own and copies it over the fence, which older nodes then follow.
Removing the fence instead would let a late removal delete a real replacement.

**Cost.** One empty file for each release, until its proof. If a fenced workspace is lost, only an upgraded node can replace it.

**Why an older node cannot take over.** A tenant can remove the target at any time, so two renames exclude each other only through a common
source. An older node renames only the staging directory, and giving that directory to a tenant is bug 107, which lost files. So the file waits
for an upgraded node.

**Second reading.** The argument holds. The older executable cannot change, and its only source is the directory whose descriptor a cleaner can hold.

**Tests.** `AttemptThatIsResolvedAsLostDuringItsRenameIsNotPublished`, and with the older executable
`test_earlier_version_cannot_replace_a_file_that_a_workspace_can_publish`. `test_earlier_version_finishes_a_claimed_publication` is expected to fail.
