# A lost newest log entry hid its file

- **Found by:** the tester of the clients' record, a model. The fix of 1095 was incomplete.
- **Symptom:** the file was neither delivered nor in the backlog until its ground node restarted or released another file.
- **Cause:** only a closed chain was compared with its session's history.
- **Fix:** `backlog` and `deliver` also compare the open chains, with the history's last 32 releases of the tenant. A published file that a chain lacks
  is counted and queued. That is not reported as a loss, because its entry may still be written.
- **Second fix:** the file also enters the queue of the removal, but not that of the purge, because a late entry needs its `.finished` record.
  A follower repeats the comparison every 50 s. It records how far it has compared each history, and neither command reads that part again.
  It includes a chain that was closed before the cursor (`test_file_is_delivered_although_its_chain_is_closed_before_the_cursor`).
  Before, both read a quiet tenant's whole history: 17 MB in 0.7 s for ten such tenants after 30,000 releases.
- **Cost:** every 50 s, up to about 150 reads for each open chain whose session has released any file, and one write. One record stays for each such
  file until its chain is closed. Counted, not timed.
- **Tests:** `test_file_of_a_lost_last_entry_is_delivered_without_its_ground_node`, `test_file_of_a_lost_last_entry_is_removed_without_its_ground_node`,
  `test_checked_history_is_not_read_again_for_a_quiet_tenant` and `DeliveryLoopTest.RunningLoopDeliversTheFileOfALostLastEntry`.
