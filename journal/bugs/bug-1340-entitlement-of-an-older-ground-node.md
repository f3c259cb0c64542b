# `usage` omits the region of an older ground node (open)

- **Found by:** a tester of the delivery fixes, a model, with one of two regions on an earlier build.
- **Symptom:** `ENTITLED` was 42.1 of 84.2 MB while the versions were mixed.
- **Cause:** an older node writes only the shared record, which keeps the largest sum and names no satellite.
- **Why no fix is possible from these records:** let both nodes sample 1,000 bytes in one period. The records are identical whether they hear the same satellite
  or two, but the right answers are 1,000 and 2,000. Adding them would double the answer of the usual fleet during each upgrade.
- **Cost:** none. The sum is right from the upgrade of the last ground node.
- **Test:** `RegionOfAnOlderGroundNodeAddsToThatOfAnUpgradedOne` is expected to fail.
