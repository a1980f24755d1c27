# Python dropped the client's warnings

- **Found by:** a model tester of the clients (`clients/session_damage_without_warning`).
- **Symptom:** a damaged session file, or a fraud report that failed, left no trace.
- **Cause:** the module had no log subscriber.
- **Fix:** warnings go to standard error. Background threads must not call the interpreter, which rules out `logging`.
- **Test:** `test_warns_about_a_damaged_session_file`.
- **Cost:** a larger module.
