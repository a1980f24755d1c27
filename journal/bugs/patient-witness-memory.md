# One patient proof exceeded a large owner's documented memory

- **Found by:** a model tester of load.
- **Symptom:** an owner of 50 million rows rose to 4.1 to 5.6 GB, where the runbook gave 3 GB.
- **Cause:** the prover held a hash table slot, an entry and an unpacked table row for every pair of a patient and a group or value, all at once.
- **Fix:** it evaluates one range of patient keys at a time, and halves the range whenever that has over 3.6 million pairs. Finished rows are delta-encoded. The proof is unchanged.
  Small witnesses have a budget of their own, so they no longer wait for the proof of a whole table.
- **Tests:** `witness_is_built_in_ranges_of_patients_with_a_bounded_number_of_totals`, `range_holds_one_patient_with_more_totals_than_the_limit`.
- **Cost:** each range reads the opened chunks again. The table has one run of each test build on a busy machine, at 25 million rows of 800,000 patients, from an idle 0.7 GB. None had 50 million.

| Statement on the whole table | Peak GB before | After | CPU s before | After |
| --- | --- | --- | --- | --- |
| Patients | 1.6 | 1.5 | 14 | 16 |
| Patients by month | 2.8 | 2.0 | 94 | 109 |
| Patients with 30 distinct dates | 3.3 | 2.0 | 130 | 143 |
