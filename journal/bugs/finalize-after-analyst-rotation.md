# An analyst could not finalize its files after rotating its key

- **Found by:** a model tester of certificates.
- **Symptom:** "only the analyst who signed the pending answer can finalize it".
- **Cause:** a file's author had to be an analyst in the answer's own state, which lacks the new key.
- **Fix:** the file can hold a later state of the same history that lists the author. Keeping the old key would not help after its loss.
- **Tests:** `test_analyst_finalizes_a_file_after_its_key_rotation`, `state_of_the_author_must_follow_that_of_the_answer_in_the_same_history`.
- **Cost:** such a file has two states.
