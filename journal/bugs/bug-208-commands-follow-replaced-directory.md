# `fleet send` and uploads follow a link that replaces their directory

**Found by** the tester of the leads, a model. A link in place of a directory of `send_directories` released another tenant's file. A review named the same mistake in uploads.

**Cause.** The configured paths were resolved at each use.

**Fix.** They are resolved once, at the node's start, and only through links of root or the node's user. A sent file's descriptor must lie below the result. An upload
opens the result, checks the descriptor's path, and uses only that descriptor.

**Cost.** The operator must restart the node after changing such a link.

**Test.** `test_link_cannot_replace_a_configured_directory`.
