# A repeated `send` inflated the goodput of a user's files

- **Found by:** the tester of the clients' records, a model.
- **Symptom:** the report's column "Your files" showed 444 Mbit/s on a link of 10 Mbit/s.
- **Cause:** the repetition's times replaced those of the first submission, whose decoded bytes stayed.
- **Fix:** a file starts at its first acceptance or decode, and ends at its first receipt that the launcher has seen.
- **Cost:** if a repetition precedes the next listing, its receipt is the first one seen, and the latency is too long by up to that interval.
- **Test:** `test_repeated_file_keeps_its_start`.
