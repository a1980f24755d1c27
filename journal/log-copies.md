# Recovery from copies of the log

## Problem

Ten known issues came from disaster recovery, and several lost confirmed writes or served revoked parties. `steward recover` let the
nodes resume on whatever they had, and then rebuilt the lost writes by type from five partial sources: the log, the coordinators'
memory, `secret.state`, `state.vfq` and `network.vfq`. Each kind of write needed its own rule, and the `bugs/epoch-*` entries are those
rules, found one at a time. The cause was that a write was confirmed while only the registry held it, and that the registry could
sign a shortened log before the steward had looked.

## Options

| Option | Cost of a write | Why, or why not |
| --- | --- | --- |
| Monitors store and cosign, and receipts wait for a cosignature | One more round trip and one sync | A verifier could check the cosignature. But an upgraded network has no such machine, so it would have no protection or no writes, and one monitor's failure would stop writes unless there are several. Not built |
| Coordinators store the log before they relay a receipt or a sync | One sync, on a path that already waited for the mirror | Chosen. Every network has them, they already verify the whole log, and a party fails over between them |
| Receipts wait for two coordinators | The same, and a message between them | With two coordinators, one failure stops writes. Not built |
| Nodes adopt a longer copy by themselves | None | They may have signed round checkpoints after it, so continuing in the same epoch forks. Only the steward can sign an epoch |

The steward's writes bypass the coordinators, so that none can delay a revocation. It is therefore a holder too, of a snapshot only.

A write quorum of one needs a read quorum of all. That is why `recover` refuses while a coordinator is silent, and why the flag is
on the unsafe path.

## Cost

Five nodes, two coordinators and 100 owners logged 70 roots a second, twice for 20 s, alternating with `abfe360`. The figures are from
the servers' histograms. The new program was a debug build, and other work kept the load average of the 32 cores near 70, so only the
difference between the two columns says something about the copy.

| Program | Mean at the leader | Mean at the coordinator | Added | Receipts within 250 ms, at the leader and the coordinator |
| --- | --- | --- | --- | --- |
| `abfe360`, release | 61.5 and 63.1 ms | 63.4 and 64.9 ms | 1.9 and 1.8 ms | All |
| With the copy, debug | 80.2 and 88.5 ms | 92.8 and 105.7 ms | 12.6 and 17.2 ms | All in the first run; 96.3% and 94.3% in the second |

With every node's disk erased, `steward recover` took 0.6 to 1.0 s on networks of four owners from each of the three releases.

## Decisions within it

- **The copy has the nodes' block format.** A first sketch stored leaves in segments. Restoring then needed the archive's byte offsets
  at each segment, and a second way to fill gaps. With blocks, a copy fetches earlier history and supplies it through the code that
  repairs nodes, and its limit is a number of files.
- **A node's log is a candidate.** "The longest signed copy" alone is wrong when there is none: a node stores no signatures after its
  last compaction, so its signed snapshot can be 16 MiB old. The steward replays and authenticates its later batches, and takes it if
  it contains the longest copy.
- **Longest is not enough.** Nodes on old disks seal every second and soon outgrow the true history, so a node's log counts only if
  it extends the longest copy.
- **The stop is durable.** It is a Raft term of the next generation. With a stop in memory, a majority that restarted during the
  command could confirm writes that the new epoch would drop.
- **The origin flag is in the signed key set.** Accepting both origins in later epochs would have let an old epoch's checkpoint be
  paired with the new key set, which has the same keys and no end.
- **Sessions do not enter an epoch that lacks their checkpoint by themselves.** Such a checkpoint is a round's, from the last moments.
  A session promises never to go backwards, so that stays the analyst's decision, by `join`.

## What failed

- Keeping a node's blocks only under whole subtrees of the new frontier kept nothing when the loss crossed a power of two (1,600 to
  3,200 leaves in the simulation). The partial tiles of the head give finer nodes.
- Entries from a copy cannot be checked when they arrive, because their offsets may be missing too. The scrubber rejects wrong ones
  later, but the nodes had copied them from each other by then, and did so again without end. A block that was lost, supplied and
  rejected is now taken only from coordinators for 10 s.
- The first version relayed a receipt once the copy had its tree size. A leader of a fork, or of an epoch that the coordinator had not
  yet seen, can sign a smaller one. The coordinator now compares the root too.
- A steward from an old backup knew only revoked coordinators, and asked for `--accept-loss`. It now learns the others from the nodes' logs.

## What a second test found

- **The wait for the copies had a timeout of 3 s.** With c1 down, c0 confirmed a load. The nodes were restored from backups and
  started with c1 alone. They signed a fork, c1 served it, and after 30 s it was the longest copy, so `recover` exited with 0 and
  dropped the load. A write quorum of one needs a read quorum of all here too. The nodes now wait for every coordinator. The cost is
  that a dead or dishonest coordinator makes a power loss need the steward, as a dead node already did.
- **A rule without any timeout failed** on new registries and on the released data directories, whose nodes start before their
  coordinators. Neither has copies yet, so both keep the 3 s.
- **An empty or damaged copy counted as an answer.** One flipped bit in the only `copy.wal` with a load made `recover` exit with 0
  from an older copy. Such a coordinator now counts as silent. An intact record after the damage tells it from a torn write.
- **Length cannot choose between two histories.** `recover` now refuses if the nodes prove that the longest copy lacks the steward's.
- **The simulation ended pauses and disk faults before each recovery.** It now tries under them first, and then repeats the command.

## What has no fix

Nodes that are restored with their `*.used` files cannot tell that from a power loss, and must ask the copies. They cannot ask the
steward, which is offline, and a lost copy tells them nothing. If no other holder has a later write, they sign a fork, and nothing
that runs knows otherwise. Empty nodes without those files equal a new registry, which has to start without its coordinators.

A copy that is restored from a backup has the bytes that the copy had then, so it cannot know of later writes. Recording the file's inode would
miss restored disk images, and would ask for `--accept-loss` after an intact copy is moved to a new machine. It was not built.

## Scrubbing a copy

Damage to a copy was found only in a recovery, when no node could repair it. A coordinator now reads its blocks at 5 MiB a second, pauses for ten
minutes, and marks damaged ones as missing, so the code that fills gaps replaces them. `copy.wal` is not read: each pass has it written again from memory.
