# The client's query machine

## The problem

A client pulled results from coordinators, and protected itself and them with a scatter table, a pacer, a downlink scheduler, three
windows and a backlog estimator. They interacted. A retry asked for a whole lane again, so lateness fed itself: at 80 queries/s
answers had four times their bytes and took 6 to 17 s. The backlog estimator took a paused client's catch-up for overload, and
refused queries after the fault had ended. Three chaos tests failed that way on a slower machine. Most of the rules could be tested
only on real sockets with idle cores.

## The design

Results are now pushed, so there is nothing to pace. One sans-I/O machine joins a round, checks updates, and repeats the request.
It keeps one table: for each missing owner, the latest report of each of its coordinators. After every event it derives the
retries, the exclusions and the next timer from that table alone. No timer is stored, so none can be stale.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| One coordinator lists an owner, and the other says nothing | Never exclude: with 1.5% of owners offline, one dead coordinator fails every query. Exclude after a fixed time, as before: a late coordinator then lets a liar hide owners | Coordinators send a status every 400 ms. One that does is awaited for 5 s, and one that is down or silent is not. Two faults at once can still hide an owner, and no client can tell that from an offline one |
| Who refuses under overload | The client's estimate of its backlog, or the leader | The leader. The client keeps only a FIFO limit on bytes in rounds, without which a batch's checkpoints expire on its own link |
| An owner with valid results for only some scans of a lane | Combine entries, or take one entry's results together | Together. The owner is excluded from all statements anyway, and the table needs one row for it |
| A timer that fires late | Trust it, or suspend all decisions while the client reads its sockets | Keep deciding with the clock held just before that timer |

## What failed

- **Suspending decisions after a late timer** held a complete answer for up to 500 ms. The first virtual-time test of a pause showed it.
- **Reusing a request after any error but `Unavailable`.** A slow coordinator let another query move the session past the request's
  round. Each further copy was then rejected until the timeout, in 52 of 800 seeds of the [simulation](query-path-simulation.md).
  Copies now carry the state of the first, and any error but overload signs a new request.
- **Waiting for the first entry of a shared result like for any other.** A coordinator that logged an owner and then claimed to be
  waiting for it stretched queries to 5.7 to 7.2 s. The first entry precedes the second, so 200 ms suffice.
- **No memory between queries** was the simplest rule, and the guess was that the link's ping would soon mark a paused coordinator
  as down. Until then the median on 300 owners was 1,000 ms, against 185 ms with a killed one. A session now treats a coordinator
  that has ignored a retry as down until its next update.
- **Treating one `invalid_proof` report as a lost result** would have let a dishonest owner fail every query while a coordinator is
  down. An old test caught that during the port.

## Cost

Measured on 1,000 owners of 20,000 to 60,000 rows, 4 coordinators and 66 realistic statements, without link-time optimization.
Other builds oversubscribed the machine two to six times, so these CPU times are upper bounds, and latencies say little.

| | Mean CPU time of an answer, two alternating runs |
| --- | --- |
| Every update reassesses every missing owner | 9.8 and 8.7 ms |
| No pass while an unlisted owner is awaited and no retry can be due | 6.3 and 6.2 ms |
| The same without row proofs, which 9% of the answers need | 4.0 ms (one run) |

The two builds also differ by ten minutes of other changes. The guess was that tags would dominate, but the profile gave the
reassessment 12.5% of the samples and all handling of updates 10.6%. Sync adds 1.5 ms and 10 kB, and results take 20 to 30 kB.
Scaled linearly to 4,000 owners, that is still above the target of 10 ms. Evaluating the table (11%) and row proofs are next.

`vfq query` took 40 ms of CPU with stored keys, and 160 ms in a new session. It syncs its checkpoint files 14 times on the way.
