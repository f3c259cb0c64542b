# Bug 1640: `releases deliver` accepts another fleet's second store (open)

- **Found by:** the fourth pass's tester of the last fixes, a model.
- **Symptom:** with another fleet's second store in place of the fleet's own, and the same tenant name, `--remove-after` delivered its 4 files and removed
  them from that store, with exit code 0.
- **Cause:** the command checks only a later store's position. It has neither the CA nor the nodes' list of stores, and no record of the first store names the others.
- **Attempts, built and dropped:** both checked at the command's start, and both passed the tester's case.
  - Record each later store's lineage in the first store at the first run. If that run saw the wrong store, it still emptied it, and then refused the right one for good.
  - Require one issuer in the certificates of all `identity/owner` records. It refused a correct fleet after a new CA, when the first store was adopted
    while the second was unmounted. An adoption must write, so a full second store could then be neither adopted nor drained.
- **Cost:** none.
- **Test:** `test_second_store_of_another_fleet_is_neither_delivered_nor_emptied` is expected to fail.
