# The owner without views

Trees could only be reproduced by repeating the appends that built them. That needed a journal of steps, snapshots, a replay in two
stages, a backfill of new views and a throttle for superseded trees. The row index and the commitment depend only on the rows and the root.

| Question | Options | Choice |
| --- | --- | --- |
| Keep the journal? | Without it, each start would publish a version, because a receipt needs the original write with its proof | It stays, as a list of writes. A record of an earlier release starts with the same fields, so the file needs no migration |
| The journal is lost, or has an earlier format | Serve nothing until a successor is logged, as before | Serve the logged root from the verified state at once, and publish a successor |
| The network is not upgraded | Do nothing until the upgrade. This was the first version | Build the index and serve the logged root while waiting. Otherwise every owner would be missing from the answers that follow an upgrade |
| A root with an earlier key | Accept any root whose commitment the rows reproduce | Require a logged key, since an unsigned root could make the owner seal arbitrary segments |

What failed: `vfq cluster up` waited for every owner to be ready, and so hung on a released network, both before the upgrade and after it for a
suspended owner. Owners now report what they wait for, and the cluster accepts those two reasons.

The tests of crashes at every disk operation lost their snapshots, and fell from over 40 operations to 36. Their scenario now has a
retraction, a compaction and an erasure.
