# A write directly after the read-back was released

**Found by.** The project's own journal, which called it unavoidable.

**Symptom.** Before Linux 6.13, and on volumes with timestamps in seconds, a foreign write in the clock tick of the previous change kept the change time.

**Cause.** The node trusted a timestamp that the clock had not passed. The links of a publication also reset the change time after the read-back.

**Fix.** The compared value includes the modification time, which a link keeps. It is returned only once the coarse clock has passed that time,
so an earlier write precedes the read-back and a later one changes the value. This assumes the local kernel's clock, so it does not cover NFS.

**Cost.** A wait of up to one clock tick for a batch whose sync took less, or up to a second for a large file on a volume with timestamps in seconds.

**Test.** `ChangeTimeTest.WriteWithinOneClockTickIsDetected`, on ramfs. It replaces a test that flipped a bit without a write. That is decay, which can
follow any read-back.
