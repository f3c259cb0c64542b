# A file that did not fit the store was sent again and again

**Found by.** The tester of the store's fixes, a model.

**Symptom.** A file of 30 MB crossed the links 3.15 times in 30 s while the store had 25 MB free.

**Cause.** Since bug 401, a file needs all its blocks at once, but the probe has the size of a segment. So the store counts as working, the
segments are dropped, and their deferral ends on a timer.

**Fix.** The node keeps one segment of each such file and retries it every 10 s. The deferral of the other segments lasts as long as those retries,
at most a day. A probe of the file's size was rejected, because one large file would then stop all others.

**Cost.** Memory for up to 32 more segments. Dropped segments are sent a second time once the file fits. Further files, uploads in progress and
spilled segments keep the timer.

**Test.** `StoreHealthTest.FileThatCannotBeAllocatedIsSentOnce`.
