# A slow leader

## Problem

With each coordinator's link to the leader limited to 1,000 bytes a second, about 60% of queries failed and the leader stayed. The
rule for dead links counts the clients that reach only followers, and one request that trickled through reset it.

## Options

| Option | Why, or why not |
| --- | --- |
| Count redirects over a window | Only one request of a coordinator searches for the leader at a time, and only nonces were counted, so the signal thins as the backlog grows. It says nothing about a slow disk. Not built |
| The leader times its own commits | It cannot see a slow link to its clients, nor tell its slowness from the followers'. Not built |
| Observers compare their round trips to all nodes | Chosen. Followers already ping, and coordinators already report their copies. Both pass through the link's queue and the consensus thread |

A sample is slow at 250 ms and three times the round trips of a majority. An observer complains after 12 slow samples of 16, so it
uses its own clock: a leader whose disk stalls skips ticks, and its windows would stretch. Followers forward the coordinators'
complaints. Most followers or most coordinators must agree, so one coordinator of two cannot depose a leader.

Load also makes only the leader slow, and nothing distinguishes that from a bad link except trying another node. So the first
step-down is quick, and if the successor is slow within 20 s, the role stays for two minutes. In the simulation, 200 s of complaints
about every leader cause two changes.

With real processes and the limited links, three faults in a row each moved the role. From 20 s after each began, all 225 operations
succeeded, the slowest in 0.92 s.
