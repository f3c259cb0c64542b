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

A sidecar could outlast its file, through a crash between the two removals or in a watch without `move`, and then described the next file of that name.

| Option | Result |
| --- | --- |
| Remove the sidecar first | After a crash, the file needs a repeated submission, whose manifest hash covers the lost metadata |
| Rename the sidecar to a name that identifies its file | Needs a search for orphans, and does nothing without `move` |
| Record which file a sidecar describes, before the submission (chosen) | One more index, and with `move` one sync for each file. Both are identified by name, size and modification time, because an interrupted removal changes the change time |

## The second reading

The parent cannot be replaced, so it was read for anything that a later version could do to it. Each row has a test.

| Defect | Fix |
| --- | --- |
| It loaded the keys before it started a child, so a key in a later format stranded the satellite at the next power loss | It reads only the configuration file |
| A version that forked a daemon kept the state lock, so the previous version could not start | The parent is a subreaper, and kills and awaits all descendants |
| A node that had outlived the parent kept sending heartbeats to its process ID, and so killed the processes that reused it | The node ends at the first heartbeat that finds no process |
| A version could request its own trial again, without end | That request is ignored. My first guard required a confirmation, which a damaged record then denied |
| A hung `software_directory` blocked the parent | After 30 s, it runs its own executable |
| One setting that only a later version knows made the earlier one ignore all of them, also `ports` | Each usable line applies |
| A full volume at the confirmation was reported as a lack of contact | The result says "not confirmed", and has the logged error |
| A record that was damaged while its version ran refused every activation as "not yet confirmed" | The running version counts as confirmed |
| After `rollout stop`, each satellite that was still in its trial refused `roll-back`, and these failures stopped that rollout too | A newer command ends the trial |
| An activation overtook its running upload, and so failed or took the previous contents | The ground holds it until that upload ends |
| Only the exit status of a failed version reached the ground | A trial's standard error passes through a thread of the parent, which keeps 1 KiB. A blocked log stops only that thread |

## What remains

1. A hung volume still blocks a rollback. A thread in an uninterruptible wait keeps the child's sockets and locks.
2. A confirmed version that later keeps its heartbeat but has no contact stays. The parent cannot tell that from an outage.
3. Nothing prevents a version from migrating the spool during its trial. The previous one then has the fault `spool`, but takes the next activation. A release with a new format must delay the migration until it is confirmed.
4. The example verifies no signature, and installs no library.
5. An activation names no hash. If its upload has failed, it takes an earlier upload of that name, and its result has that hash.
6. A leftover sidecar still describes a later file with the same size and modification time (a claim by file ID needs the hash before the submission), or any later file if the state volume was full at the crash.
