# Bug 1202: a restart undid a successful `fleet send-watched`

**Found.** By the tester of the clients' history, a model. After `send-watched` and then `fleet set`, 2 of 4 files waited again.

**Cause.** The command only left its files in memory, for the watch's next step, and the index of declarations was never synced.

**Fix.** The watch's own thread selects the files, and syncs their declarations before the command gets its result. If that fails, so does the command.

**Cost.** Up to 1 s and two syncs for each command. On a full volume it fails, although the files are sent unless the node restarts first.

**Tests.** `test_declaration_outlasts_a_restart` and `test_declaration_fails_if_it_cannot_be_synced`.
