# The commit of an entry

## Problem

At full size an entry took 19 to 33 ms from being built to being logged, against a limit of 4, and each lane needs that once or twice.

## Where the time goes

A temporary patch logged each step on one machine: five nodes, 16 coordinators, 320 owners, 60 statements and 70 appends a second, on 12 cores.
Other jobs kept the load average near 200. Each column is one run of 9 s. In the second, a proxy in Python delays every connection to a node by 20 ms each way,
and adds about 6 ms of its own.

| Step, p50 and p90 in ms | Together | 40 ms between servers |
| --- | --- | --- |
| To the leader's sequencer | 0.7, 3.1 | 26, 35 |
| Waiting for a seal, mean | 2.6 | 2.9 |
| Until the leader commits. A sync takes 0.7 to 0.9 | 2.1, 6.2 | 54, 70 |
| Until the checkpoint is signed. Applying a batch takes 0.3 | 2.4, 4.6 | 52, 68 |
| The feed | 1.6, 4.1 | 26, 34 |
| The coordinator's replay and verification, then its driver | 0.4, 1.2 | 0.4, 1.1 |
| **In all** | **11.3, 19.7** | **166, 194** |
| A root update, from the leader's socket to its receipt: p50, p99 | 27, 125 | 133, 209 |

Computing and the disk are about 2 ms. The rest is the seal's delay, six messages and about twenty wake-ups of threads. The leader used 0.28 cores.
In a profile of nodes and coordinators, 43% of the samples were in the kernel, and the scheduler was the largest symbol.

**Wrong guesses.** The leader's sync already overlaps the followers'. Its archive serves the feed mostly from the block in memory, and does not show in the profile.
Verifying root updates adds only 0.6 to 0.9 ms to a batch, so entries need no batches of their own. No run was long enough to have a merge.

## Changes

Each was switched on alone, in one run. **None moved the total by more than the noise,** which was 11.3 to 12.7 ms. Few lanes had further entries.

| Change | Effect | Kept |
| --- | --- | --- |
| Once no coordinator is awaited, a further entry is sealed at once, at most every 5 ms | Up to 5 ms less for a lane's last entry, in virtual time | Yes |
| A node applies and signs committed entries before it syncs later ones | At most one sync less when batches overlap | Yes |
| A follower does not acknowledge an append that only advances the commit index | 20 instead of 24 messages between nodes for each seal | Yes |
| A coordinator syncs its copy only for a waiting request, or after 100 ms | 291 instead of 844 syncs a second, and about 0.01 cores less for each coordinator | No. After a disaster, more sessions would have seen a checkpoint that no copy holds |

## Not built

| Option | Reason |
| --- | --- |
| Followers sign when they store an entry, which saves a round trip | Honest nodes would sign two checkpoints of one size after a change of the leader. One dishonest leader could then fork the log with any threshold, where `min_signatures = 4` needs three nodes |
| Followers acknowledge to each other, and commit by themselves | It saves one of six messages in series, but sends 12 more for each seal |
| Sealing every entry at once | More checkpoints for every coordinator and asker. A first entry completes no answer while another is awaited |
| The consensus thread writes to its peers' sockets | It would save four wake-ups in series. Not measured |
