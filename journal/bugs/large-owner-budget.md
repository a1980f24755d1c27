# Certificate budgets refused ordinary work

- **Found by:** A model tester of the budgets
- **Symptom:** An owner of 50 million rows with two cores withheld its results as `rate_limit` from its fifth retracting root in a period, and always those on an
  announced attribute with nearly distinct values. The leader refused from about 690 realistic statements a second on, instead of 1,000.
- **Cause:** Each retraction needed a certificate of its own. Those took three quarters of the 256 MiB that certifiers accept, which left analysts less than one
  such column needs. And the prover held the encoded scan of every result twice, which was over a third of the charged memory.
- **Fix:** [One certificate covers retractions](../retractions-in-a-span.md), so analysts get 144 MiB instead of 64. The prover prepares each scan as it reads a reply,
  and drops the encodings and the original conditions before it proves. The charges follow: a period of 1,000 realistic statements a second takes 649 of the leader's 805 MB.
- **Tests:** `large_owner_answers_after_each_retraction_of_a_burst`, `large_owner_answers_on_a_column_of_distinct_values`,
  `leader_admits_a_thousand_code_lists_a_second`, `certifies_across_merges_attributes_retractions_compaction_and_a_new_key`
- **Cost:** A new version of certificates. A column of 50 million distinct texts is charged 2,000 CPU s, so an owner with fewer than nine cores still withholds it.
  The two tests of large owners check the charges. No such column has been proved at 50 million rows.
