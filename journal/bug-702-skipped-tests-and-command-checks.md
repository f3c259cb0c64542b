# Bug 702: tests skipped themselves, and the command checks had no planted defect

**Found** in this journal's own list of weaknesses.

**Skips.** A missing MinIO, earlier release or package only skipped its tests. `.ci/run` now sets `CI=true`. A system test then fails if
its skip reason names a script or a listed package, and a C++ test aborts without MinIO. Skips for privileges and kernel features remain.

**Planted defects.** `audit_promises.py --only-commands` passed on an unchanged build. With `unpublished-upload` and `inverted-ledger-outcome`
applied together, it reported `wrong_command_state` and `wrong_ledger_outcome`. A defect in `StoredCursor::save_position` did not trigger
`wrong_log`, and was dropped. That check, `repeated_command` and `reordered_command` still have only synthetic histories.
