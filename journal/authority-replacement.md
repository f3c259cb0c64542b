# Replacing the CA over the mesh

## Problem

In 0.3.0, a new CA needed a shell on every node. Old and new nodes could not link, the policy, the plan and the command log were void, and `releases verify` failed on one era or the other.
A second certificate in `ca.crt` was ignored without a message. The requirements:

1. Three steps from the ground: stage, switch, retire. Afterwards the old key can do nothing.
2. A satellite that has missed every step, or whose disk returns to its state at launch, still gets a link. Without one, nothing can repair it.
3. Revocations, settings, the plan, waiting commands, stream keys and old releases stay valid.

## What happens to the existing certificates

These were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| A command gives each node a new key and certificate, as `rotate-key` does | 600 restarts, and stations take no commands. The retirement must wait for every satellite, and a later restore strands one for good |
| The new CA signs each existing key again, and the certificates are flooded | 220 kB for 640 nodes. A restored node presents its old certificate, and trusts none of its neighbors' new ones. Everything that an operator has signed embeds an old certificate |
| The old CA stays valid up to the highest ID that it has issued | 4 bytes, but a thief issues a certificate with an existing ID |
| **The new CA signs the SHA-256 of each certificate that the old one has issued** | 21 kB for 640 nodes. No node changes its certificate or restarts |

With that list, a step changes only what a node accepts, and never what it presents. There is no state in which two honest nodes refuse each other, so the steps need no agreement, no rollback and no order among the nodes.
The price: the nodes' keys are as old as before. Replacing them is the job of `rotate-key`, and is needed only if they were stolen too.

**New certificates.** Over the years, all neighbors of a restored satellite can have certificates of a CA that it does not know. So the old CA signs its successor's certificate, as in the key update of RFC 4210, and
that follows each new certificate in its file and in its DTLS flight. The satellite accepts it for that handshake, and then receives the documents. A flight has at most 16 datagrams, which limits a fleet to 8 CAs.
The first CA has `pathlen:0`, so other X.509 tools refuse that chain; nodes treat each CA as a trust anchor of its own.

**Transport.** The steps are documents of the policy replica. That gave flooding, repair after a partition, storage, the catalog's order and the API without new code. A CA's key signs them directly.
The first sketch used the revocations' in-memory signer, whose certificate the retirement itself would have voided, and with it the path by which a late node follows.

**Revocations.** The list cannot keep the in-memory signers of old revocations: a thief can add a revocation of an ID that is already revoked, and would keep that signer. So `retire` signs all revocations again, with the
settings that they had kept. A document's ID covers only its body, so a thief could publish that future body first, and the retirement would then remove the only copy. Each new one therefore has a random nonce.

**`ca.crt`** only grows, and its first certificate stays first. The catalog's fleet ID, which hashes that one, is unchanged, and a program of 0.3.0 still reads the file.

## Two successors

Whoever has the old key can sign a successor, and no rule can tell the thief's from the operator's.

| Rule | If the current key is stolen | If the staged key is lost |
| --- | --- | --- |
| The highest version wins | The thief takes the fleet at any time before the switch | Stage another |
| **The first wins, for good** | A successor that was staged earlier retires the thief | The fleet keeps its CA, as in 0.3.0 |

RFC 8649 commits to the next root key in a similar way. It also covers a lost `ca.key`, because the last two steps need only the new key. A spare CA should therefore be staged before launch, when it also enters each node's `ca.crt`.

## What a step refuses

A node that is merely out of contact delays nothing. `switch` and `retire` name the nodes whose last report is of 0.3.0, and those that never reported. `retire` also names each node whose ID and name
`issued/` lacks, as after a restore of the key directory. If that was forced, repeating it with the missing file adds the certificate.

## Stations' certificates in the plan

| Option | Verdict |
| --- | --- |
| A document of the policy replica | A relay of 0.3.0 drops it, and it can arrive after its contact |
| **A field of the plan's link blocks** | Old relays forward it, and it takes effect with its contacts |

A plan carries all of its stations, because a port's configuration can make a contact receive-only without the plan showing that. Forty stations add 14 kB to a week's 22.6 MB; an amendment has only the changed ones.

## Results

`benchmarks/fleet/measure_ca_replacement.py` ran 600 satellites, 8 stations and a ground node as processes, with 10% loss on each link and uplinks of 0.25 Mbit/s. Twelve satellites were cut off through all three steps.
Meanwhile there were 52 kills, 38 more that deleted the node's documents, and 48 isolations, each of up to 10 s. All 735 accepted files were acknowledged, released once and intact.
A second run, of 20602ea with the review's fixes, took 21 to 32 s for each step, and kept all 718 files through 72 kills and 40 isolations.

| Seconds until telemetry shows the step | Half | 90% | All |
| --- | --- | --- | --- |
| Stage | 21 | 28 | 49 |
| Switch | 15 | 20 | 27 |
| Retire | 14 | 21 | 30 |
| The twelve, from their return | 18 | 21 | 23 |

That is one run on 10 cores that other jobs also used, with about 300 runnable processes, so it shows correctness and not speed. Twenty satellites needed 2 to 4 s for half.

`AuthorityTrialTest` replaces the CA twice in virtual time, during crashes, restores, partitions and key rotations. It passed 300 seeds beyond the 12 of the test suite.

| Planted defect | Seeds of 12 that fail |
| --- | --- |
| A handshake ignores the successors | 12 |
| A retirement applies with a part of its list | 10 |
| A revocation is signed again without a nonce | 3 |
| A node does not ask again for the documents that it has refused | 3 |
| A retirement keeps a forged setting, or forged stream keys | 0; a separate test now fails for each |

## A second reader's findings

Each has a test that failed before its fix.

| Defect | Fix |
| --- | --- |
| Concurrent `stage` commands in one key directory could replace the staged `next-ca.key` with another, so that the CA could never be replaced. It took four rounds of four commands | A step locks the directory, also against `keys revoke` |
| After another directory or a thief had staged, `stage` reported success, and wrote that successor to `ca.crt` | It refuses a successor that is neither in `ca.crt` nor that of `next-ca.key` |
| A ground node that had lost its state failed the waiting commands of a new CA's operator for good, because it read the command log before the policy log | Before it refuses a command, it checks that the catalog has no further CA. Ordering only the first reads would miss a running node that lags |
| If a CA was staged before launch with a catalog that was then discarded, `switch` failed on nodes with an earlier `ca.crt`, and only the old key could repair that | The new key may also sign the staging, and `switch` publishes it |
| A thief's own successor got a session before the staging. It had the same index as the real one, so the retirement kept that session | A node records the peer's CAs, and ends the session once they differ from its own |
| A retirement removed a revocation that had arrived after the command's read, and a restart then forgot it | The publication is a conflict |
| After a first retirement, a certificate of a CA that the node did not know yet counted as retired | Only a known issuer counts |
| With a restored key directory, `retire` omitted a revoked ground node's certificate without a message, which voids its releases. It also left a thief's plan in use without one | It names both |

These found nothing: 3,167 kills of the three commands at increasing delays, in four fleets that each replaced their CA seven times; two key directories that staged at once; two replacements with 1,800 certificates and 1,200 revocations,
in which `retire` took under 3 s; and `releases verify` and `fetch` with a forged ground node's release, also with old and new `ca.crt` concatenated.

## Behavior in detail

- Run each through a ground node, again if it is interrupted. No node changes its certificate or restarts, so one that is out of contact or restored catches up. `fleet status` and the operations page show each node's step.
  Without `--force`, `switch` and `retire` refuse while a node runs 0.3.0 or has never reported, and `retire` while `issued/` lacks a running or revoked certificate. Return no node to 0.3.0 after the switch. The CA can be replaced 7 times.
- **Stage a spare CA before launch, and keep its key elsewhere.** Otherwise a lost `ca.key` needs a shell on every node, and each node follows whoever stages first: you or a thief.
  Retirement ends a thief's certificates and sessions. It undoes no revocation, and names the thief's settings and plan for review. Stolen node and operator keys, and the keys of files, stay valid until you revoke their holders.

## What remains

1. A staged CA cannot be withdrawn. Its own key could sign that, but whoever has it can complete the replacement instead. For a lost key, no rule tells the operator from a thief of `ca.key`.
2. A node that has lost its documents trusts its `ca.crt` until a neighbor tells it more, as with revocations. A thief of the old key who reaches it first can give it another successor, and then only a shell helps.
   A second copy of the changes beside `rotated_key_file` would narrow that.
3. `retire` compares the nodes with `issued/` by ID and name. Two key directories that gave one satellite the same new ID would pass; telemetry could carry a hash of the certificate.
4. The seeded trial drives fleet agents with real certificates. `simulate-faults` and `simulate-fleets` use simulated credentials, which have no chain of CAs.
5. An open-loop key offer carries no successors, so a station that has missed the staging refuses a satellite with a new certificate until it has a backhaul again.
6. A new CA keeps the installation keys and the stream keys. Only the revocation of a ground node replaces them, so a forged ground node that had the catalog keeps its reserve key until that rotates.
7. A revocation that another key directory has published only in a partition is not signed again, so nodes forget it after the retirement, when they restart.
