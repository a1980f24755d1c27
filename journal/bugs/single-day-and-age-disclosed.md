# A grouped statement disclosed one day and one age

**Found by** a model tester of the verifier (`verifier/single_day_and_age_disclosed`).

**Symptom.** `WHERE service_date >= '2024-03-31' AND age BETWEEN 18 AND 65`, grouped by month and bands of 5 years, returned one
record's diagnosis for an exact day and age, from an owner that forbids both.

**Cause.** The rule judged each condition alone, without intersecting those of one alternative. It also took a grouping as narrow
only if it separated *all* selected values, not if it isolated one.

**Fix.** A scan is narrow if any alternative of its filter and any group have exactly one value in common. Alternatives can be
exponentially many, so a linear test first clears every scan whose boundaries isolate no value, and an expansion beyond 2^18 steps
refuses. The registry's admission of views keeps the earlier rule, because logs replay under it. `vfq view create` and each owner apply the new one.

**Test.** `rule_agrees_with_an_enumeration_of_each_cell` compares 3,000 seeded scans with brute force. Seed 0 failed before.

**Cost.** Of 30,445 statements of the benchmark's workload, the network's limit refuses none, as before. An owner with
`allow_single_day = false` declines 906, as before, and one with `allow_single_age = false` declines 812 instead of 750. The check
takes 2.4 us for a statement instead of 0.24, in a test build.

**What remains.** [The last band of ages](last-age-band.md).
