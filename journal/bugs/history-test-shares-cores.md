# A test of liveness shared its cores with 31 other clusters

**Found by:** CI, at `e7ed4f0`.

**Symptom:** `records_and_checks_a_cluster_on_separate_hosts` reported ten violations of liveness: nine queries were refused for a
backlog of row proofs, and one took 10.7 s. No other check failed. It failed again beside five other tests on five cores.

**Cause:** The test sends about 120 queries in 3 s, each of which needs six row proofs, and permits no refusal. That is about 30 s of
processor time. It ran among the `cli` tests, 32 at a time, so its share of the cores depended on which tests ran beside it. New
tests of recovery made that share smaller. It had already failed 7 of 11 runs on four busy cores, and we left it where it was.

The system did not get worse at this load. Release builds, one run each:

| Cores | `d04b6dd` | `e7ed4f0` |
| --- | --- | --- |
| 5 | No violation; 28 s of processor time | No violation; 31 s |
| 2 | 101 violations; the last query ended after 51 s | 72 violations; after 31 s |

**Fix:** The test is in `tests/chaos.rs` and takes its lock, so it runs alone like every other check of liveness. Its workload, seed,
limits and assertions are unchanged, which a model tester confirmed. That this load [needs several cores](chaos-exceeds-processor.md) is still open.

**Cost:** The chaos tests take longer by this test's time.
