# Fault injection and history checking

**Problem.** The five promises must hold under faults, and the same check must work on separate machines whose faults
come from outside.

**Design.** Processes only record. The checker takes the registry's final log as the truth, replays it, and regenerates
rows from the seed. Checking inside the clients would have trusted the code under test, and reading owners' disks fails
once a machine is lost. Neither alternative was built. Each fault declares what it excuses, and that affects liveness
only. Every fault is followed by 10 s of recovery and 2 s of observation. Starting the next one sooner would be faster,
but the previous fault's excuse would then hide an incomplete answer.

## What the runs found

Most ran on a 32-core machine shared with builds, at a load average of 100 to 330.

| Finding | Cause | Change |
| --- | --- | --- |
| After an outage, `vfq query` calls took 5 to 15 s | They queued on the session file's lock, which was held across the network | The client no longer holds it there |
| 8 owners needed over 45 CPU-s to restart (debug build) | Replaying about 280 versions each | Owners restore fewer versions. Instrumented owners also snapshot every 30 or so appends, so **the runs do not measure restart time under the default snapshot interval** |
| Owners needed 3 to 16 s to serve after reloading lost rows | They replayed an obsolete journal and then discarded it | They check its last record first |
| Healthy owners were excluded as stalled in 7 of 6,784 answers | A fixed 50 ms grace period, on a machine that stops processes for longer | The grace period grows with the late owners' share. Its effect on p99 at 4,000 owners was not measured here |

## Mistakes in the harness

- My first response to the slow restarts and exclusions weakened the runs: 24 appends/s instead of 40, half the scanned
  rows, and a 3 s grace period in tests. That hid the faults instead of fixing them. All three are restored.
- "Acknowledged without a majority" was a repeated announcement, answered with its old receipt. A change of load had
  restarted the numbering of attributes. Names are now unique.
- One P3 violation was an owner that proved version 50 instead of 51 when both had the same rows, so its proof was
  correct. The dishonest owner now goes back until the proof differs.
- With a silent coordinator and a forging owner, a query that needs that owner is unavailable, not refused. The checker
  was wrong to reject that. It now accepts it only if the healthy owners miss the threshold.

## Results after these changes

Release build, default settings: 24 owners, 40 appends/s and 20 queries/s.

| Run | Acknowledged writes | Answers and refusals | Scanned answers | Violations |
| --- | --- | --- | --- | --- |
| Seed 1, registry and client faults | 6,592 | 4,690 | 938 | 0 |
| Seed 1, coordinator and owner faults | 10,207 | 6,500 | 863 | 0 |
| Seed 12, all faults, `--concurrency 4` | 10,304 | 6,487 | 746 | 0 |
| Seed 21, the same, before the last owner and injector changes | 9,094 | 6,763 | 1,037 | 0 |
| Seed 31, 400 owners, 70 appends/s, three faults, load average about 300 | 2,292 | 678 | 661 | 148 of liveness |
| The same at a load average of 50 to 80 | 3,213 | 893 | 887 | 0 |

In the failed run, the median write took 1 to 3 s before the first fault and rose to 10 s, so I attribute it to CPU
starvation. No run had 4,000 owners.
