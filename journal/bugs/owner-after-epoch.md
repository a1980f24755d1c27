# After a new epoch, owners stayed stuck or answered with too few rows

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `operator/epoch_lost_view`, `operator/epoch_dropped_announcement`, and a first answer with 500 of 1,000 rows.
- **Cause:** An owner resubmitted a root with a view that the log had lost. It forgot an attribute without values whose turn had
  not come, so later identifiers never became due. It answered at a logged root that lacked confirmed rows.
- **Fix:** It resumes from the journal only if the log has that root's views and attributes, and keeps such an attribute until its
  identifier is the next. It answers at no version with fewer rows than it has seen confirmed.
- **Test:** `crates/vfq-owner/tests/owner/epochs.rs`.
- **Cost:** An owner that has lost a root rebuilds its views, and is excluded meanwhile.
