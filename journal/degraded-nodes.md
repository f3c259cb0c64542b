# A node with a missing resource, and its tenants

## Problem

One unresolvable name, unassigned address, missing directory or taken port ended the process, and with it the relay and the
means of repair. A full log pipe blocked the event loop. Whoever could open the API socket acted for every tenant.

## Decisions

| Subject | Options | Choice and reason |
| --- | --- | --- |
| Addresses | `IP_FREEBIND`; connect each port late | Late. `IP_FREEBIND` covers neither a name nor a taken port, and hides a mistyped address. Names resolve on their own thread |
| A state directory that returns | Teach each part to reload; gate the `FileSystem`; rebuild the node in the process | Rebuild. It reuses the start-up path, so revocations and the spool load as after any restart. It costs one handshake for each link |
| An empty mount point | A marker outside the state directory; `/etc/fstab`; a warning | `/etc/fstab` or `state_mount_point`, and a warning for any new directory. A marker cannot tell a replaced disk from a missing one, and would stop a satellite that nobody can log in to |
| The log | A non-blocking descriptor; a thread with a bounded queue | The thread. `O_NONBLOCK` is shared with the parent process, and does nothing for a file on a hung disk |
| Tenant authentication | Tokens; a socket for each tenant; peer credentials | Peer credentials and one group for each tenant. There is no secret to distribute, a grant needs no restart, and the store uses the same group |
| Connection limit | One pool; one for each user | Each user, so that a tenant cannot lock out another or the operator |
| `ulimit -v` | Catch the failure of a thread; also reserve address space | Both. A thread reserves 72 MiB by default (stack and malloc arena), so catching alone leaves the node's next allocation to fail |

A file that is accepted on an empty mount point which neither `/etc/fstab` nor `state_mount_point` names is still hidden by the next
mount. The only sign is the warning `state_directory_created`.

## Trials of the manual

These are the assumptions and warnings of sending.md, api.md, cli.md, configuration.md, install.md and limits.md.

| Statement | Trial | Result |
| --- | --- | --- |
| A file that changes while it is read is not accepted | Write through a mapping whose page is already dirty | No timestamp changes. **Fixed:** a file with a writer is read twice |
| A pipe cannot be retried | 9 MB into a 5 MB spool, with `--retry` | Exit 2, and nothing is stored |
| Standard input | The writer exits with 1 after 5 bytes; a closed descriptor | The 5 bytes are accepted. A reader cannot see this, so the manual says it. Exit 1 |
| Interrupting `send --wait` does not cancel | SIGINT | The transfer stays queued |
| A path that is selected twice is sent once | `b ./b` | It was sent twice. **Fixed** |
| `--move` needs a regular file and a valid ID | A FIFO, `-`, an empty ID | Refused, and the input stays |
| Exit codes | Output to `/dev/full` or to a closed descriptor | Exit 1 from each of five commands, after the **fix** in the common entry point |
| An incomplete body stores nothing | Cut off with `Content-Length`, and with chunks | Status 503, and nothing is stored |
| The example does what `curl` does | Read its code | It would accept a file that changes. **Fixed** |
| The service can write only to two directories | A watch with `move` on a read-only directory, with a scan each second | Delivered once, kept and reported |
| A bad entry is left in place | An unreadable file; a tenant that is not in the policy | Kept and reported |
| These keys must be the same on every node | A source with another `generation_size`, `round_period_ms`, `routing` or `coding` sends 2 MB over a relay, without loss | Delivered intact each time. Another `mtu` gets no session and a message |
| One node for each state directory | A second node; a second node on the same socket | Exit 6 |
| The state directory has mode 0700 | It exists with mode 0755, as a mount point does | Its mode was not checked. **Fixed:** the spool is private itself |
| Other keys need a restart | Change two, and reload | **Fixed:** status 409 names them |
| Keys have mode 0640, and senders join that group | Read the two steps together | Every sender could read the key. **Fixed:** mode 0400, and a group for each tenant |
| The service cannot see the host's `/tmp` | Read systemd.exec(5); systemd does not run here | With `PrivateTmp=`, a spool in `/var/tmp` works, and is deleted at each stop. **Fixed:** both directories are read-only. A tmpfs gets a warning |
| Add `ReadWritePaths=` | Read systemd.exec(5) | A missing path stops the whole unit. **Fixed** in the manual, with `-` |

Not tried: the limits of 1 TiB, 78 GiB and 200,000 watched files, the idle timeout of 10 minutes, and a real NFS mount.
