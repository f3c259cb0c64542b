# A command runs again after a satellite's restore

**Found by** a model, in the project's own records. A command runs, its reply is lost, the state directory is restored, and the ground sends the command again.

**Cause.** The journal was the only record that the command had started.

**Fix, for uploads.** An upload has its effect outside the state directory, so a restore does not undo it. A satellite asks for chunks only once its journal has the upload.
A ground node that has seen such a request marks each later copy of the command, and a satellite that lacks the record answers with a conflict.

**Cost.** An upload that a restore interrupts must be issued again. The ground node keeps the mark in memory, so its restart loses it.

**No complete fix exists.** In any protocol, take a snapshot of the satellite just before the last message that causes the effect. In one history that message is lost, and the
satellite loses power. In the other it arrives, all replies are lost, and the snapshot is restored. All nodes end in the same state, but the first history must run the command and
the second must not. Failing the command in both would let any restart fail a command. A further round trip before every command would narrow the case to snapshots taken during
that round trip. It was not built, because the other commands change only what a restore of the whole state also returns, or send a file under the same ID.
`CommandWhoseRequestWasLostRunsAfterARestart` is the first history, and the expected failure `CommandWhoseReplyWasLostDoesNotRunAgainAfterARestore` the second.

**Commands of 0.2.0.** That version signs nothing that depends on the satellite's start. A restored satellite thus gets the same bytes from a 0.2.0 ground node that sends a command
for the first time as from a relay that replays it. Refusing both would end commands during an upgrade. Refusing them once the journal has a newer command does not protect a backup
from before the upgrade, which is the one at risk.

**Test.** `UploadWhoseReplyWasLostDoesNotRunAgainAfterARestore`.

**Second reading,** by another engineer, a model. Both arguments hold. The first needs a backup of the whole satellite, with every later message lost, and no clock separates the two histories, because both can take equally long.
A counter in hardware would, but the product assumes none. Where the ground has seen more, only the reply "started" of a `send` or a copy is unused. Refusing those would be wrong, because the restore has also removed the file that they spooled.
For 0.2.0, the signed expiry could limit a replay to the command's lifetime. It cannot exclude one, and a satellite with a fast clock would then refuse every command of a 0.2.0 ground node.
