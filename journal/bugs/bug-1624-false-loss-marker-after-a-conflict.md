# A crash during `store resolve` could mark an intact log as lost

- **Found by:** the engineer of delivery, a model, by reading; a test then reproduced it.
- **Symptom:** every listing that passed the marker exited with 1, although the log had each release.
- **Cause:** a conflict had put an unresolved file into the history. `--as published` then published it before it logged it. No collector finds such
  a file, so after a crash between the two, the comparison with the history took it for a lost entry.
- **Fix:** the resolution marks the file as unresolved and logs it first, as the import of a restored log does.
- **Cost:** after a crash at that point, a cursor lists the file while it is still unresolved.
- **Test:** `CrashDuringTheResolutionOfAConflictingFileCausesNoLossReport`.
