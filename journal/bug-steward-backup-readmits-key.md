# A steward from an old backup admits a replaced key again

- **Found by:** A model tester of the operator's tools
- **Symptom:** The steward restores its directory with the old `network.vfq`, and repeats a `rotate`. The key in that roster has since
  been revoked and replaced, and gets answers again.
- **Cause:** Only `network.vfq` lists replaced keys. The registry's state holds each party's current key.
- **Open:** No fix has been tried. The steward would have to read earlier enrollments from the log, or the state would have to keep
  them. With the latest `network.vfq`, which the runbook asks for, the key is refused.
- **Test:** `known_issue_old_backup_does_not_admit_a_replaced_key_again`
