# `tenant grant` omitted the files that were being published

- **Found by:** the tester of the clients, a model. It was a regression of the workspaces that fixed 107.
- **Symptom:** the command succeeded, but the tenant could not read 40 to 173 of 2,000 files.
- **Cause:** it skipped `publishing/`, and every file with two links, which each has for a moment.
- **Fix:** it follows the files: staging, the workspaces, the tenant's directory. It waits for each workspace's claim, after which the node copies no
  more permissions. A second link is accepted while the file is still among the store's state, where no tenant can have made it.
- **A failed attempt:** the command failed if a workspace was still unclaimed after 10 s. The paused node's file then still needed a second grant, and a crashed node's workspace,
  which looks the same, would have failed every grant until a collector removed it.
- **Cost:** an unclaimed workspace of a crashed or paused node delays the command by 10 s. If that node resumes, its file can need a second grant.
- **Test:** `test_grant_covers_a_file_that_is_being_published`. Its case with a paused node is expected to fail.
