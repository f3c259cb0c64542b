# Runs of packets, and lanes

A relay gained little from further cores, because its thread handled each packet, and its socket calls ran one at a time.

- A link now parses and accounts for the consecutive packets of a handoff in one step. Paired on one core, that saves 3% of the CPU time.
- Lanes read one socket concurrently, and the node merges their batches by the kernel's timestamps.
- Lanes copy their batches into corked sockets concurrently, and release them in order.

On an idle Zen 3 guest, `relay_rate 4 1 60000 --ciphertext` rose from 11.4, 14.1 and 14.6 Gbit/s to 16.6, 17.7 and 19.0.
