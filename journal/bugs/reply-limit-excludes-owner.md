# Size limits on results excluded honest owners

**Found by:** A model tester of load.

**Symptom:** In `stress/reply_limit_spans_all_scans`, the planner accepted 20 scans of 0.26 MB each, and their largest owner was
excluded as `proof_too_large`. A contribution 64 times above its estimate had the same effect.

**Cause:** The planner limits one scan, and the owner a whole lane. The client took every report of a size limit for the owner's
failure.

**Fix:** The client bounds what an honest owner with that many rows could send (`query/size_limits.rs`). If that explains the
report, it asks again without its own limit, or fails with exit code 2, or 5 if other queries share the lane. An owner withholds
its largest cells, not its last ones.

**Tests:** `a_result_far_above_its_estimate_is_included`,
`results_above_the_reply_limit_exclude_only_an_owner_with_too_few_rows_for_them`,
`each_later_stage_accepts_what_an_earlier_one_does`. No test covers which cells are withheld.

**Cost:** A dishonest owner with over about 100,000 rows can fail any statement with as many possible groups, until the analyst
leaves it out or the steward revokes it. Tree proofs with `--standing-only` were [fixed later](large-tree-proof-excludes-owner.md).
