# A masked `SUM(owner_id)` showed one patient's records

- **Found by:** a model tester of the clients.
- **Symptom:** With 40 patients at owner 0 and one at owner 1, the sum was that patient's record count.
- **Cause:** The zeros of owner 0 counted as contributions.
- **Fix:** Such a statement has a partition for each owner, so the totals of the other owners are kept separately.
- **Tests:** `test_masked_sum_of_owner_ids_rests_on_owners_other_than_0`.
- **Cost:** None.
