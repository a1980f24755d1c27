# Two revocations gave the wrong exit code

- **Found by:** a model's review of the code.
- **Symptom:** a statement that selected only a revoked owner counted 0 at full coverage. An analyst that was revoked before a coordinator's rotation got exit code 5 forever.
- **Cause:** the check of owner literals accepts revoked enrollments. A denial needed every coordinator, including those whose keys the analyst cannot learn.
- **Fix:** the statement fails with exit code 2. A denial by half of the coordinators is returned when the first sync times out. Conditions that no enrollment meets, such as a kind that a region lacks, still count 0, which is the true result.
- **Test:** `statement_that_selects_only_revoked_owners_is_an_error`, `denial_by_half_of_the_coordinators_is_returned_at_the_timeout`.
- **Cost:** while half of the coordinators are down, the others can turn exit code 5 into 1. If over half have new keys, a revoked analyst still gets 5.
