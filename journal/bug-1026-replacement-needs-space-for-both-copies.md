# Bug 1026: a failed copy blocks its replacement on a small volume

**Found.** By the second tester of the history, a model. The original of a damaged 40 MiB file was refused on a volume of 100 MiB.

**Cause.** The damaged copy stays until its replacement is durable.

**Still open.** No fix was built. Deleting the copy first would lose its readable bytes if the upload then ends early or has other contents.
Exempting the upload from the volume's margin helps only up to half of the volume. A fix must repair the copy in place, from verified segments.

**Test.** `SpoolVolumeTest.FailedCopyIsReplacedOnAVolumeWithoutSpaceForBoth` is expected to fail.
