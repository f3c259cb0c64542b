# Bug 1003: a client's stalled FUSE file keeps the node from stopping (open)

**Found.** By a developer, a model, while reading, and reproduced with a FUSE server that answers no read. The node still ran 10 s after SIGTERM.

**Cause.** The node waits for its handlers, and one reads the client's descriptor.

**Open.** No fix was built. Refusing FUSE does not suffice: `fstatfs` and even `close` ask that server. Taking descriptors only from operators
would end a documented use of the API for tenants. Nothing is lost, and systemd sends SIGKILL after 90 s. By the kernel's design, though not
tested, a server that withholds the answer to a `close` outlasts SIGKILL, until its process ends.

**Test.** `test_node_stops_while_an_attached_file_does_not_answer` is expected to fail.
