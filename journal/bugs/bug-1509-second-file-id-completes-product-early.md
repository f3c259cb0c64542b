# Bug 1509: a member that was sent again under a new file ID counted twice

**Found.** By the tester of the clients, a model. After `send --product P --name MEMBER --file-id NEW`, `product.completed` preceded the last file.

**Cause.** `send` identifies a member by its name, and the ground by its file ID and `crossflow.replaces`.

**Fix.** `send --product` refuses a new file ID for the name of a member that is not cancelled, unless it has `--replaces`. The message names the ID. The command's other files are sent.

**Cost.** Such a command needs that option.

**Test.** `test_second_file_id_for_a_member_must_replace_it`.
