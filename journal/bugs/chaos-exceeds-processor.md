# `vfq chaos` fails liveness without enough cores

**Found by:** A model's reading of the records, reproduced by a model tester of histories.

**Symptom:** `history/k4_chaos_liveness` runs seed 61204 with 12 owners and `--rate 10` on five cores. Queries return late.

**Cause:** Each answer needs 12 row proofs. On an otherwise idle cluster of that size, 47 queries took 19.3 s of CPU at the owners
and 4.6 s at the client: 0.51 s each, and 34 ms for each proof. The run sends over 20 queries a second, which is 10 cores before any
fault. Queries wait up to 10 s for an outage to end, and that backlog must clear in 10 s, which needs about as much again.

**Fix:** [Shared proofs](../shared-proofs.md). The reproduction's command now passes on five cores. The check permits no refusal later than 10 s after a fault, so admission alone could not pass it.

**Tests:** The fault tests, and those of shared proofs in `vfq-row-proof`, `vfq-owner` and `vfq-client`.

**An earlier attempt.** On 32 shared cores, the load of the chaos tests takes 16 to 18 cores, with `abfe360` and after it. While other
programs were busy, a fifth of that time went to TLB shootdowns, and each proof started and ended a pool of threads. Reusing the pools,
with one thread for each 15 ms of estimated cost, changed nothing on a quiet machine (349 against 347 s of CPU), so it was not kept.
Turning off mimalloc's purging saved 7% in one run.
