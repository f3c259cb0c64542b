# Bug 901: a rename covered a later file of the same name

**Found.** By a new tester of the clients, a model. `mv x.tmp x; rm x; touch x` released the empty placeholder.

**Cause.** The pending entry kept its declaration through the removal and the creation. Binding it to the inode (bug 202) was not
enough: a node that reads all three events late sees only the second inode. `fleet send-watched` also passed only names to the watch.

**Fix.** A creation voids the declarations of its name, and an operator's declaration carries the fingerprint that it checked.

**Cost.** None.

**Test.** `test_rename_does_not_cover_a_later_file_of_that_name`. The race of `send-watched` was found by reading, and has
`DeclarationDoesNotCoverAWriteThatFollowsItsSelection`.

The same tester saw that `touch -m` after the rename makes a file wait. inotify reports it as a write, and a touched file is a new
file, so the node reports it and does not guess.
