# An old results file stopped every new session

- **Found by:** a model tester of the fixes to the clients.
- **Symptom:** after the session file was removed, each command still compared its checkpoint with `SESSION_FILE.results`, and failed.
- **Cause:** the check for a removed session ran after the session file had been created again.
- **Fix:** the results file is removed before a new session file is written.
- **Test:** `new_session_ignores_the_results_file_of_a_removed_session`.
- **Cost:** none.
