# A product's location was read from a replaced store

- **Found by:** `simulate-faults`, with the seeds 103378, 110822 and 120879.
- **Symptom:** `product.completed` named `ID/` as its `location` although a member had a fallback name. Its repetition, under the same
  event ID, had no `location`.
- **Cause:** the members' locations were read after the last store check, and an absent record counted as a member below `ID/`. In each seed,
  another store was mounted between that check and the reads. `product.incomplete` shares the code. The defect came with the fix of bug 1087 (1225079):
  4cfaa13 has the same code, although it passes these seeds.
- **Fix:** the absence of a listed member's record is an error, and the store is checked after the reads. The event is then retried.
- **Cost:** one more store check for each product event of a delivery with a destination and a webhook. If another process expires the
  product's records between the listing and the reads, the delivery reports one failure instead of repeating the event.
- **Tests:** `ProductLocationTest.NoEventIsSentIfAListedMemberRecordDisappears` and `NoEventIsSentIfTheLocationsComeFromAnotherStore`.
  Both failed without the fix. The three seeds pass with it.
