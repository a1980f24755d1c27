# Admitted statements made an honest owner overdue

- **Found by:** A model tester of certificates.
- **Symptom:** 48 histograms with different bucket widths took 5 GB of an owner's memory, and 192 counts on 32 attributes each made it miss
  its deadline. Every later answer excluded it.
- **Cause:** The leader and the owner had different cost models. Neither charged sections, columns or claimed values, and the owner charged no span.
  A section had no limit on its pieces, and the prover expanded a grouping once for each term.
- **Fix:** One cost function of time, memory and upload size, and one budget type. A section has at most 2^19 claimed values. The leader uses the
  median owner's rows, so one owner's claim raises no other charge. [The design](../certificate-costs.md) has the measurements and the limits.
- **Tests:** `tests/cost.rs` and `tests/sections.rs` of `vfq-certificate`, and the owner's `withholds_only_the_results_that_it_cannot_certify_in_time`.
- **Cost:** About 0.5 µs for each scan at an owner. Verifying decodes the cells twice: 3.8 CPU s instead of 3.5 for a peak period.
