# Deployment, keys and monitoring

## Problem

`vfq cluster` was the only way to create a network, and it held every secret key. The state rules already admitted
rotation and revocation, but no command produced those writes. Replacing a registry node took a genesis file, the
previous key set and a checkpoint size, all tracked by the operator.

## Decisions

Only the chosen options were built. The others were rejected by these arguments.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does a party send? | A CSV row, so that one format serves a single request and a spreadsheet of 4,800 | A self-signed request. It proves that the sender holds the key, not who the sender is, and cannot be edited |
| What comes back? | One signed file for everybody, checked against a network ID at the first use | A configuration for each party: 4,800 deliveries, and an update would overwrite local settings |
| How does a configuration follow the network? | Derive it from the previous file and from the new one, and replace only the keys that differ | Servers that read the network file directly. An operator behind NAT could then not override an address |
| What identifies a party across rotations? | Its name, which an owner's enrollment now holds | A list at the steward, which could disagree with the log after a crash or a restore |
| Whom does the steward ask? | The registry | Coordinators, which could delay their own revocation, and without which none could be added |
| May `enroll` replace a key? | No, and `rotate` refuses a retired key | One command that makes the network match the file. Last month's spreadsheet would restore a stolen key |
| Owners' cells in the log | `join` leaves the HTTP port off, and a node binds it beyond loopback only with `is_log_public` | Serving only hash tiles: a monitor needs the entries. A token: it would travel in plain HTTP |
| Metrics | Gauges read from each server's status at a scrape, and one counter and histogram sample for each request | Counting proofs, of which there are 1.2 million a second |
| A leader's shutdown | It closes its connections, which starts an election | Raft's leadership transfer. It could save at most the 0.2 to 0.5 s that a kill costs |

## What testing found

- **Stranded owners.** An owner learned of changes only from its own two coordinators. If both were dead, or both
  revoked, it never moved. It now asks for a fresh checkpoint every 4 s, and then asks others. That costs 1,000 syncs a
  second at 4,000 owners. An owner does not stop answering without a fresh checkpoint: under overload, late syncs would
  then take owners out and add to it.
- **A restored owner could not connect.** In the runbook's first run, one of its configured coordinators had been removed
  and the other had a new key, and the backup lacked the stored list. The restore now includes a `join`.
- **A coordinator was ready too early.** Revoking the old coordinator as soon as the new one had a checkpoint left half of
  six owners without a connection for 0.2 s, because they were still in their reconnection delay. Readiness now waits 4 s.
- **A revoked analyst can get exit code 5 instead of 1.** A denial counts only if every known coordinator gives it. A
  session now forgets removed coordinators, but an analyst that was revoked before a coordinator's rotation cannot.

## Measurements

The guide and the runbook were followed on 11 one-core VMs, one for each machine that they name, with the program from
the release archive. Only the host names differed. The power loss was a SIGKILL with the restart marks deleted, and the
upgrade installed no other version.

An analyst ran about 2,000 queries meanwhile. They failed only between its own key's rotation and its `join`, while the
only owner restarted, and while the registry had no majority. None failed during a change of coordinators or registry
nodes. Answers resumed within 2 s of each disaster recovery, and the first saved answer still verified at the end.

Times are from the start of `vfq steward revoke`, five times each. The VMs' clocks agree within tens of milliseconds.

| Revoked | Event | Time |
| --- | --- | --- |
| Analyst | Its last successful query ends | At most 0.1 s |
| Analyst | Its open session's last connection closes | 0.5 to 2.0 s |
| Owner | Its last connection closes | 0.6 to 2.1 s |
| Coordinator | The owner closes its connection to it | 0.1 to 0.4 s |
| Two of four coordinators, both paused (once, on one machine) | All 60 owners serve through a remaining one | 4.9 s |

On one machine with three registry nodes, enrolling 4,000 owners and 800 analysts took 2.9 s, and repeating it 0.2 s. The
network file then had 302 kB.

## The systemd units

No available machine ran systemd, so it has never started the units. They pass `systemd-analyze verify` (version 252).
Instead, the five `ExecStart` lines ran with their paths mapped into a scratch directory: each under its account's own
user ID, without capabilities, with an empty environment apart from the unit's, and under `strace`. The auditor, the loader
and the owner started 15 s before the servers.

A file in the inbox reached a verified answer, and each process exited with code 0 on SIGTERM. The traces had no system
call outside `@system-service`, no socket family but `AF_INET` and `AF_UNIX`, no writable executable memory, and no write
outside the state directory except the restart mark in `/dev/shm`. That does not test the mount namespace settings.

Reading `RestartPreventExitStatus` against the code found one fault: a registry node with a wrong key or peer list exited
with code 1, so its unit would have restarted it every second. It now exits with 2.
