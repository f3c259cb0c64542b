# Bug 1508: the default watch does not send a file that SFTP has renamed by a link

**Found.** By the tester of the clients, a model. OpenSSH serves the standard `RENAME` request with `link` and `unlink`, and the file is reported as waiting.

**Judged intended.** The default mode promises to take a file only after a rename or a marker. A new link says nothing about the producer, which can still write through the other name,
and `IN_DELETE` does not show which inode has lost a name. `posix-rename`, which OpenSSH's client uses by default, a marker and `completion = "rename"` all work. The manual now says so.

**Cost.** None.
