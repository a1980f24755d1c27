# An interrupted audit exited with 0

- **Found by:** A model tester, as a lead
- **Symptom:** After SIGTERM or SIGINT, `vfq audit --once` exited with 0, even while an owner withheld its proof.
- **Cause:** A signal was the regular end of both kinds of audit.
- **Fix:** With `--once` or `--owner`, it exits with 5, or with 4 after a violation.
- **Test:** `interrupted_audit_exits_with_5_unless_it_is_continuous` failed before.
- **Cost:** None.
