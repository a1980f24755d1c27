# An owner passed an audit by declining its scans

- **Found by:** A model tester, as a lead
- **Symptom:** An owner that proved its views and declined every scan of the audit's round was `consistent`, with exit code 0.
- **Cause:** Since [a regression's fix](audit-passes-false-results.md), every declined scan was put down to disclosure limits.
- **Fix:** The scans and views that the owner answers give a lower bound on each of its four limits. A declined scan within those
  bounds counts as missing, so the audit is unfinished. The report counts all other unanswered scans and views.
- **Test:** `audit_does_not_pass_an_owner_that_declines_scans_within_its_disclosure_limits` failed before.
  `audit_passes_an_owner_whose_disclosure_limits_decline_a_scan` now sets each limit.
- **Cost:** None.
- **Open:** An owner can show the auditor stricter limits than it has, and so keep its views and the filtered scan from it
  (`known_issue_audit_passes_no_owner_with_stricter_limits_for_the_auditor`). It then sends what an honest owner with those limits
  sends, so only limits in the log could tell them apart. An unanswered view never counts as missing, because an honest tree proof
  can exceed its size limit.
