# Bug 1231: a start lost a file that still had a description with a matching checksum

**Found.** By fault seed 703912. Two bits of one pack flipped: one in the length of the first description, and one in the body of the second.
The running spool could still read the manifest, but the next start failed the transfer: `its entry in ....pack is missing`.

**Cause.** A description's checksum covers neither its magic nor its length. A read takes both from the file's handle, but recovery
only scanned for them, although the index records the handle. Earlier versions have the same defect.

**Fix.** If the scan misses an open entry that the index names, recovery tries both descriptions at the indexed location. It restores the
magic and the length of one whose checksum matches, and the existing repair then rewrites the entry.

**Cost.** One more scan of the pack for each entry that is repaired in this way. The format is unchanged.

**Test.** `DescriptionRepairTest.FlippedMagicOrLengthLosesNoFileWhoseOtherDescriptionIsDamaged`.
