# Registry membership

## Problem

The Raft voters were the indexes 0 to n − 1 for ever. A network could not grow from three nodes to five, and a node could move only
by a restart of every other server. With three nodes, writes paused meanwhile.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is the configuration? | In the key set of the applied state. The node passes each difference to the library's `apply_conf_change` | Entries of the library's type `ConfChange` beside the key set: two records of one fact, in the write-ahead log, snapshots and the steward's images |
| How many voters change at once? | One, by a rule of the log | Joint consensus. A checkpoint needs a majority of one key set, so verifiers would have needed joint quorums too |
| How does a node join? | As a learner, which `vfq steward promote` makes a voter | As a voter: from 3 to 4 nodes, one failure would stop writes until the new node runs. An unlogged key set that the leader installs once the node is current: one command less, but each other command of the steward would have to handle a pending key set for days |
| How does a node leave? | As a learner, in two key sets | In one: the node stops when it learns of its removal, and survivors that have not seen the commit still need its vote. From 2 nodes to 1, that deadlocks without any failure |
| Where are addresses? | In the key set, for nodes that differ from the genesis. It costs each checkpoint 3 bytes for each node, and the addresses | For all nodes: that would override operators' own routes. In a separate signed message: servers would have to store it |
| What do verifiers learn? | To decode `nodes`. `keys` still lists the signers | A flag on each key, which changes every quorum rule |

## What the library does not do for us

It guards only entries of its own type. So the sequencer refuses a key set until it has applied the previous one, and a node does not
campaign with committed entries that it has not applied. The library also lets a demoted leader lead on, so the node steps down, and
its followers skip the leader timeout.

Recovery without an active majority polled "every node". It now polls learners too, and accepts only reports for its own key set. It also
used to wait if a majority was active. That deadlocks if those nodes still have the larger, earlier set of voters, so only nodes
that have applied the latest voters count.

## Evidence

1,500 seeds of the simulation mix about 34,000 steps of membership with all other faults, and find no violation. Another 192 cases cut
the power of each node at each 15 ms of each step of a replacement of the leader, and require service without that node.

## Rolling restarts

Registry nodes and coordinators already failed no query. An owner did: SIGTERM ended its running load with exit code 5, and a load that
began before the new process took the data directory, so that `vfq owner run` exited. The owner now removes its socket and finishes the
open commands, and `owner run` waits for a holder of the directory that has no socket. Repeating the load in the command was rejected:
after a lost reply, it would report the load as a duplicate, and it would always race the new owner for the directory.
