# `send-watched` of one file releases a later, partial version

**Found by** the tester of the clients, a model. The producer rewrote the file between the signature and the contact.

**Cause.** A single file was exempt from the comparison of its change time with the command's issue time.

**Fix.** The exemption is removed. The ground also sends the command's age with each copy, so a satellite whose clock is slow can date the signature.

**Cost.** A satellite whose clock is fast refuses a file until it is older than the clock's error.

**Test.** `test_declaration_of_one_watched_file_does_not_cover_a_later_version`.
