# Bug 1203: `fleet send-watched` succeeded for only a part of the waiting files

**Found.** By the tester of the clients' history, a model. A command that awaited the satellite's start covered 350 of 10,000 files. Of 25,000, any command covered 20,000.

**Cause.** It selected from the status, which is incomplete during the first scan and holds 20,000 entries of each kind.

**Fix.** The watch scans its tree for the command. While the watch is busy, the command waits for its next copy.

**Cost.** One full scan for each command.

**Test.** `test_declaration_that_awaits_the_start_covers_more_files_than_the_status_records`.
