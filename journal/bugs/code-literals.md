# A stored code selected the rows of another

- **Found by** model testers of the upgrade: `operator/upgrade_code_literals`.
- **Symptom:** `= 'A17.0+'` counted the 3 rows of `A17.0` instead of its own 40.
- **Cause:** literals were normalized, but rows of 0.1.0 are not.
- **Fix:** such a literal is an error, which names the `BETWEEN` that selects it as written. The state does not tell whether rows of 0.1.0 exist, so neither meaning of `=` is always right.
- **Test:** `a_range_of_one_code_selects_any_spelling_that_release_0_1_0_stored`.
- **Cost:** new networks refuse `'A17.0+'` too.
