# A crash between the markers of a lost log end left too few

- **Found by:** the engineer of delivery, a model, by reading; a test then reproduced it.
- **Symptom:** a cursor beyond the last marker noticed no loss.
- **Cause:** the next start took the markers for a gap that explains the missing releases.
- **Fix:** the markers reach at least to the number in the chain's [head record](bug-1322-listing-misses-a-lost-last-entry.md).
- **Cost:** one read for each open chain at a ground node's start.
- **Test:** `EveryCursorNoticesALostEndAfterACrashBetweenItsMarkers`.
