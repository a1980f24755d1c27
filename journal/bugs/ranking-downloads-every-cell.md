# A table of the most frequent codes downloaded every cell

**Found by:** A model reviewer, with study scripts at full size.

**Symptom:** The ten most frequent diagnosis codes took 15 to 296 MB from 4,000 owners, and a quarter of those statements failed.

**Cause:** `LIMIT` applied only after verification. The prefix bounds of standing views had no counterpart in rounds.

**Fix:** [Ranges of codes](../most-frequent-codes.md#rounds-ranges-from-a-sample-kept), chosen from a sample of the owners, and checked by both verifiers.

**Tests:** `most_frequent_codes_do_not_download_every_cell`, `false_hints_cost_rounds_but_change_no_row`, `rankings_match_duckdb`, and
`rankings.rs` of the reference verifier's tests.

**Cost:** One more round for a large ranking, and 7% more time to prove a certificate. Saved plans have a new resolution.
