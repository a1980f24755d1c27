# A session's large results

## Problem

At full size, a table of 58 MB failed its session's counts, and was then requested again. [The bug](bugs/session-behind-large-results.md) has the causes.
Verification can be as slow as the link: on 1,000 owners, large results cost 18 to 120 ns a byte, and a link of 100 Mbit/s takes 80.

## Options

| Option | Verdict |
| --- | --- |
| Split updates into parts, and let requests take turns | Not built. About 450 kB wait in the buffers of each connection, which is 0.6 s with 16 coordinators (arithmetic), for each round trip of a count |
| That, with credits from the client | Not built. A window that is short for 16 coordinators caps the rate with 2, so it would have to repeat TCP's work |
| Connections of their own for large results | Chosen. TCP shares the link, and closing them cancels a refused query's remaining bytes |
| A connection for each large query | A batch would take most of the link from the counts, and pay a handshake each time |
| Refuse from the planner's estimate | On seven statements it was 0.9 to 3.3 times the size, and a selective filter can make it far too high. It only selects the class |
| Refuse from the first blocks | Sixteen frames of 4 MiB arrive together after 5 s. So coordinators announce large blocks, and the link counts the bytes of incomplete frames |

## Results

One session on 100 Mbit/s and 40 ms, 200 owners of 200,000 rows, 4 coordinators, no row proofs. It sends 40 counts in 10 s beside the tables.
One run each on 12 cores of a busy machine, without link-time optimization. The later build has other changes too, and lacks the replacement of congested connections.

| Tables | Counts' p50 and maximum before, ms | After | Tables before | After |
| --- | --- | --- | --- | --- |
| 100 of 1.2 MB at once | 6,779; 11,250 | 261; 572 | All, in 11.5 s | All, in 10.6 s |
| 30 of 4.4 MB, five a second | 377; 650 | 150; 160 | All, the slowest in 6.7 s | All, in 7.7 s |
| 3 of 12 MB | 119; 992 | 115; 164 | All, in 11.0 s | All, in 14.4 s |
| One of about 104 MB | 3,183; 4,320 | 111; 167 | Failed after 30.6 s | Refused after 2.4 s |

With a build for tests on that machine, the slowest count of `large_results_fail_small_queries` took 257 ms, and no statement failed. But only 45 MB were answered, against 140 in its control, so most tables
were refused. The script does not print whether the session or the owners' backlog of row proofs refused them. `k5_saturation_times_out` had 198 answers and 1,802 refusals, all within 10 s.

## Wrong guesses

- **That an estimate of at most 1 MiB makes a result small.** On a slow link, such a table blocked the standing connection for 6 s, and the remaining bytes of a refused one failed the
  next query. A query that turns out to congest those connections now keeps them, and the session opens new ones. The queries that have already started still wait.
- **That an interval without bytes is an outage.** A slow link delivers whole records, so skipping those intervals doubled the rate, and the refusal came after 10 s.
- **That a result has until the round expires.** A lane gives up a coordinator's frame after 7 s. So the size forbids a repeat once the round has lasted 5 s.
- **That a query shares the link only with those on its connections.** After a replacement, the earlier connections still take half of the link. A query that was alone on the new
  ones measured half the rate, and was refused. So sharing is read from the windows, and [a requeue](bugs/expired-round-keeps-its-window.md) does not depend on the predicted time.

## What remains

- A refusal needs [3 s](bugs/brief-slowdown-refuses-a-result.md) of receiving, and the owners have uploaded their results by then. A session does not remember the statement.
- The rate is that of the class's connections. Another large class, or another process on the link, lowers it, and can cause a refusal that a retry avoids.
- One result is verified on one core.
- [No rule](bugs/second-pool-is-refused.md) tells a pool that starts gradually from a permanent excess load.
