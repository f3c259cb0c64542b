# `fleet set` applies half of a new `state_directory`

**Found by** the fourth tester of the operator's tools, a model. After an edit of that key, `fleet set` ended the fault `configuration`, although the node kept its directory. `rotate-key` never answered.

**Cause.** The restart within the process keeps the state directory, but gave the commands the file's path.

**Fix.** The satellite refuses both commands while the file has another `state_directory` or `state_mount_point`.

**Cost.** Such an edit needs a restart of the process before the next change.

**Test.** `test_change_is_refused_while_the_file_moves_the_state`.
