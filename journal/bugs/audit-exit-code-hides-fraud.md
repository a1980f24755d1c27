# An outage after a finding hid it from the exit code

- **Found by:** A model tester of the core
- **Symptom:** `vfq audit --once` printed a fraud and exited with 5, because the registry then paused. Its repetition exited with 0.
- **Cause:** Any error returned before the count of violations was read.
- **Fix:** A violation decides the exit code, whatever follows it. The later error is printed too.
- **Test:** `audit_exits_with_4_if_an_error_follows_a_violation` failed before.
- **Cost:** None.
