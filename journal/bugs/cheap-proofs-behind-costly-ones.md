# Cheap row proofs waited for costly ones

**Found by** the acceptance benchmark, whose patient statements filled the owners' machines with proofs.

**Symptom.** Beside 2.6 proofs a second that count the patients of a whole table, the proof of a code list added 4.5 s at the median and 7.1 s at p90, instead of 0.15 s.
That network had 64 owners of 1 to 5 million rows in one process, on 12 cores.

**Cause.** All proofs that queries wait for shared one first-in, first-out queue of permits in each process, and a costly one holds its permit for seconds. Within one owner,
a part of over 16 MiB, which a typical proof has, also waited for the memory of earlier parts of up to 512 MiB.

**Fix.** Proofs whose estimate exceeds 250 ms have their own permits, at the same scheduling priority. Parts of up to 128 MiB can use a further budget of 256 MiB.
The same cheap proofs then added 0.30 s at the median and 0.82 s at p90. Each figure is one run, and the two changes were not measured apart.

**Not fixed.** A proof that opens far more rows than estimated counts as cheap.

**Tests.** `cheap_proof_does_not_wait_for_costly_ones` and `reservation_beyond_the_budget_blocks_until_cancellation` in `vfq-owner`.

**Cost.** An owner's proofs can use 256 MiB more. The costly statements, which overloaded those cores in both runs, took 18 s instead of 13.5 at the median, and 27 instead of 30 at p90.
