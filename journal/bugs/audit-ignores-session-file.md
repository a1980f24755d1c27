# `vfq audit` ignored the session file

- **Found by:** a model tester of the operator's tools (`audit_ignores_session_file`).
- **Symptom:** it accepted a rolled-back log, and could not start after the coordinators were replaced.
- **Cause:** the command cleared `session_file`.
- **Fix:** it uses the file. A continuous audit also stops at a new epoch or an invalid session file, since no retry can succeed.
- **Test:** `audit_stores_its_checkpoint_in_the_session_file`.
- **Cost:** the session file's directory must be writable.
