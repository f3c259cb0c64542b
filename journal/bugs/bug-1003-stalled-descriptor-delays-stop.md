# Bug 1003: a client's stalled FUSE file kept the node from stopping

**Found.** By a developer, a model, while reading, and reproduced with a FUSE server that answers no read. The node still ran 10 s after SIGTERM.

**Cause.** The node waits for its handlers, and one reads the client's descriptor.

**A failed attempt.** A watchdog called `_exit` 5 s after the signal. The process remained, because no signal ends a synchronous request that a FUSE server has received.

**Fix.** The node reads no attached FUSE file. It answers 400, after which a client sends the contents as a body, as the manual already required.

**Cost.** Such a file is copied through the socket.

**Test.** `test_node_stops_while_an_attached_file_does_not_answer`.

**Open.** `fstatfs` and `close` still ask that server, and the watchdog failed for a `close` too. Only never receiving a descriptor avoids that, which
would end a documented use of the API. The test's case `close` is expected to fail.

An overlayfs above FUSE hides that type, as a tester suspected, so a stalled read through it keeps the node running too. The case `overlay` is expected to fail.
A build that refused each overlayfs descriptor passed it. It was dropped: every container's files would go through the socket, and the same client could still withhold a `close`.
