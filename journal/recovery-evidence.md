# Evidence that nothing was lost

## Problem

Nodes and `steward recover` asked whether anything showed a loss, and continued if nothing did. A restore removes exactly that
evidence. Restoring as the runbook said gave a signed fork, and a restored copy gave a silent loss. The question is now whether
something shows that nothing was lost. This replaces "What has no fix" in [the entry on copies](log-copies.md).

## Telling a new network from empty nodes

| Option | Why, or why not |
| --- | --- |
| Wait for every coordinator's copy | Deployments start their nodes first, and empty coordinators prove nothing |
| A flag for the first start | It stays in service files, and breaks existing scripts |
| A marker from `party init` | That command does not know the network, so a key could serve only one. Added later, without consuming it: [see below](#the-first-network-file) |
| A marker from the first `join`, if the network file has seen no checkpoint | Chosen. The usage marker gets a state before its first use, and the runbook already keeps it out of backups |

## Telling a restored file from the original

| Option | Why, or why not |
| --- | --- |
| The inode number | File systems reuse the number of a file that has just been deleted |
| The change time | `chown` changes it, and after a power loss it can be ahead of the content |
| The identity of the usage marker | That file is never replaced, so `cp` over it keeps its identity |
| The inode number and creation time of `raft.wal` and `copy.wal`, stored in each | Chosen. Every start replaces those files, so a restore in place is noticed too |
| The same for the steward's copy | That directory is kept offline and copied routinely, so every recovery would need `--accept-loss`. The published `network.vfq` records each change instead |

A disk image keeps both values, and no file can notice it. A moved directory looks restored. For a minority of nodes, or a
coordinator beside a working registry, that costs nothing.

## The first network file

Empty nodes that joined again with the very first `network.vfq` got a new usage marker, and signed a second log. That join has the same
key and the same file as the first one, so only a third input can tell them apart. `party init` now writes `origin-KEY.used` when it generates
a node's key, and `join` creates a usage marker only beside that file. Nothing consumes it, so a key still serves any number of networks: it
says that the directory is the original, in which every earlier join has left its marker. It names the key, because an operator can copy an
old key over a new one. The cost is that a new network needs node keys from this release, moved with their `*.used` files.
`empty_nodes_with_the_first_network_file_sign_no_fork` tests it.

## Disk images of all servers have no fix

Take two runs that are equal until every server loses power at time T. In the first, the servers stay off until U. In the second, they are
imaged, run on, confirm a revocation, and get their images back at U. At U every server has the same bytes, inodes and clock in both. The
steward is offline in both, and no owner need have seen the later log: its last sync can precede the revocation. So the servers act alike in
both runs. In the first they must resume by themselves, and in the second that is a fork.

| Attempt | Why it fails |
| --- | --- |
| Refuse after a long gap in the wall clock, or after any reboot of all servers | Both runs have it. That makes every power loss need the steward |
| Ask the owners for their latest checkpoints | It narrows the window, but a write would have to wait for owners to close it. A read quorum of 4,000 unreliable owners also ends self-recovery |
| Ask the steward | It holds the revocation, and refuses the fork once it runs. Requiring it is the first attempt again |
| A counter that no image holds, in a TPM or at an outside witness | It would work, and changes the premise: some machine or device is not restored. One coordinator that is not restored already is such a witness, if it holds the write |

## An interrupted rotation

Asking the servers whether it was logged fails exactly in a disaster: a node that is down may have it, and would later announce a key
set that supersedes the new epoch's. Adding a rotation is always possible, so commands without the registry complete it.

## Accepting a loss

Complete copies hold every confirmed write, so any majority of nodes suffices. Without them, one node can be the only holder. The
command then waits for every voter, and names those that it lacks. Refusing instead would make one dead node end the network.

A longer signed log without the tile for a proof is either the same history or a fork. Falling back to the copy loses everything
since in the first case. The log is taken unless a node proves a fork, or it lacks one of the copy's enrollments.

Lost enrollments were only listed. Reserving their identifiers would have needed gaps in the log's tables, and still served a revoked
party until the steward acted. They are now signed again into the epoch's first batch.

## Wrong guesses

- Counting an empty copy as silent everywhere would have delayed each new network by the 3 s timeout. An empty report still ends that
  wait, which applies only to an empty or not yet upgraded log.
- The first test of interruptions erased all nodes about once a second. A coordinator fetches the blocks that a new epoch's snapshot
  skips up to a second later, so one block was on no disk, and the monitor could not replay the log. That is the documented limit on
  entries that no holder has. The test now keeps one disk, and separate tests erase all.
- The same test met coordinators that had missed a completed rotation, and refused both keys. The errors now say that such a server must
  join and restart, which the test then does.
