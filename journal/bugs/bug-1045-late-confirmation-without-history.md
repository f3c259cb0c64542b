# A restore loses a command that was confirmed after an outage

**Found by** the tester of the command fixes, a model, by reading.

**Cause.** Only the submission advanced the store's history, so a command that reached the log later could vanish in a restore that nobody noticed.

**Fix.** The ground node keeps the IDs of the submissions without an event, and writes one once the log has them. That also repeats a write that has failed.

**Cost.** The event follows the confirmation by up to 2 s, and a crash in that interval loses it.

**Test.** `test_store_that_has_lost_a_command_of_an_outage_is_refused`.
