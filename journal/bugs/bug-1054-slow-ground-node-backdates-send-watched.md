# A slow ground node makes `send-watched` refuse an unchanged file

**Found by** the second tester of the command fixes, a model. A ground node that was 5 minutes slow accepted the command, and another sent it. It was a regression of [bug 1042](bug-1042-clocks-decide-a-deletion.md).

**Cause.** The command's age was the difference of two ground nodes' clocks.

**Fix.** Both use the median of the reported clocks. Unsigned reports cannot move the issue time beyond the signed one.

**Cost.** A slow node that hears fewer than two others cannot tell its error from a fast signer. It keeps the earlier time, so the file waits for a repetition.

**Test.** `test_slow_accepting_ground_node_does_not_backdate_send_watched`.
