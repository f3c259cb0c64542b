# Activating software, and adding watches from the ground

## The problem

An upload could reach a satellite, but nothing could run it. The trial of `fleet set` cannot be reused: it lives in the restarted process, and a new executable may crash, hang or not load.

## Who decides the rollback

| Option | Result |
| --- | --- |
| The new version, after an `exec` | A hang is never rolled back |
| The configured program, as the unit's `ExecStart` | Each operator would write the timeouts, signals and atomic writes on which a satellite's life depends, probably in a shell |
| systemd: a timer, `OnFailure=` and a link | The service would need the right to manage units, and no test here runs systemd |
| A boot counter on the disk | Needs a correct write on the way back, and still a timer for a hang |
| The executable of the launch stays as the parent (chosen) | The unit's command is unchanged, and the configured program only unpacks |

The parent starts what `confirmed.json` names. A trial exists only in its memory, and the one thing that the new version can do to stay is to replace that file. An exit, a timeout and a power
loss all read the same file, so there is no write on the way back. If the confirmation races with the timeout, the parent kills the child and then starts the confirmed one, which is consistent too.

The parent can never be replaced, so its interface is small: two JSON files whose unknown keys it ignores, one variable and two signals. It exists only with `software_installer`, so other nodes keep one process.

A round trip alone would confirm a version that crashes ten seconds later, or that cannot read the spool. Hence the soak time, and the condition that a spool that was usable is usable again.
A confirmed version whose event loop sends no heartbeat for the trial's timeout is killed. If it ends three times within a minute of its start, the parent runs its own executable, with a fault, because that one at least takes commands.

My first version kept that count through a later, confirmed activation, so the next failed trial returned to the launch's version instead of the confirmed one.

`roll-back` names the version to leave. Without the name, a repetition would swap the versions again, and a satellite that had missed the update would go back to a still older one.

## Watches

A watch from the ground is the setting `watches.NAME`, so it has the trial, the rollouts and every key of a watch without a new command. The text of its path is checked when the configuration is read.
Links are checked at each opening of the watch, because a link must not make a configuration invalid. Unlike in a configured path, even a link of root or of the node's user is refused below the allowed directory.

My first version created the directory and then copied its parent's mode with `chmod`. `RestrictSUIDSGID=` refuses that for the set-group-ID bit, and without the bit the call clears the inherited one.
A thread with its own umask now creates it with the final mode.

## Sidecars

| Question | Decision |
| --- | --- |
| Optional or required? | Required once the key is set. Otherwise a file that wins the race is released without its product, and that cannot be corrected |
| TOML or JSON? | JSON. A truncated TOML file is often valid, and a truncated object never is |
| Is it sent? | No. It would have to wait for its file, and a moved file looks like one that has not arrived |

Of 54 variants of one sidecar, as editors and programs write them, none was misread. Byte order marks, UTF-16 and CRLF worked. `3.0` as a count and `null` as a value were refused, and are now accepted.
Eight others are refused with their cause, such as a trailing comma. The check of a product's metadata was only in the HTTP route, so a count of 1.5 passed; it is now in the one function that every submission calls.

## What remains

1. A hung volume still blocks a rollback. The parent can kill the child, but a thread in an uninterruptible wait keeps the child's sockets and locks.
2. A confirmed version that later keeps its heartbeat but has no contact stays. The parent cannot tell that from an outage.
3. The ground learns a failed version's exit status, but not its standard error.
4. Nothing prevents a version from migrating the spool during its trial. A release with a new format must delay that until it is confirmed.
5. The example verifies no signature, and installs no library. The unit has run under its own system call filter, user and capability, but not under systemd.
6. If the node crashes between the removal of a file and that of its sidecar, the sidecar stays, and describes a later file of that name that arrives before its own.
