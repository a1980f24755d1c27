# The certificate budget excluded large, honest owners

- **Found by:** model testers of certificates and of SQL, before any release had the budget.
- **Symptom:** an owner of 50 million rows withheld each statement on a sparse, wide decimal, and the sixth announced attribute of a period. One of 2 million rows withheld
  the 125th refresh of a histogram. With a period of 2 s, the leader refused a burst of ordinary statements.
- **Cause:** the charges counted a key for NULL rows, an opening for each column instead of each column group, and each repetition of a result. The leader's budget lasted one period, however short.
- **Fix:** see [the cost function](../certificate-costs.md#overcharges-that-a-model-tester-found).
- **Tests:** `sparse_column_pays_only_for_its_non_null_rows_and_again_for_appended_ones`, `attributes_of_one_column_group_share_its_opening`,
  `repeated_result_pays_only_for_memory_until_the_version_changes`, `leader_pools_short_periods_and_charges_literals_again_in_each`.
- **Cost:** a scan of announced attributes walks the schema up to its last attribute, and a costly scan is hashed once more. With a period under 10 s, a refusal can last 10 s.
