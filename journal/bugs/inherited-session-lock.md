# A forked worker kept the session file's lock

- **Found by:** a model tester of the clients (`clients/fork_inherits_session_lock`).
- **Symptom:** commands timed out on the lock while an idle worker lived.
- **Cause:** closing a file does not release its lock while a child has the descriptor.
- **Fix:** the lock is released explicitly.
- **Test:** `lock_is_released_while_a_duplicate_descriptor_is_open`.
- **Cost:** none.
