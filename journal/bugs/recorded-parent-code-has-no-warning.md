# An equality with a recorded parent code omitted subcodes without a warning

- **Found by:** A model tester of the contracts; the first fix left this case.
- **Symptom:** `diagnosis_code = 'E11.6'` counted 1 of 101 records, because one had exactly that code.
- **Cause:** A code with a dot got the warning only if the result had a 0, a NULL or no row.
- **Fix:** Every code that is short enough to have subcodes gets it. Counting the subcodes would cost each such query another scan.
- **Tests:** `test_equality_with_a_recorded_parent_code_warns_of_subcodes`.
- **Cost:** `= 'E11.9'`, which has no subcodes, gets the warning too.
