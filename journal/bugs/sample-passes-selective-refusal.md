# A sample passed an owner that declined only the auditor

- **Found by:** A model review of the trust model
- **Symptom:** An owner answered a grouped scan for an analyst, declined the auditor's repetition, and was reported as consistent.
- **Cause:** The sample compared only cells. A refusal is no fraud proof, so it was ignored.
- **Fix:** Such a sample is unfinished, and names the owner. It is no violation, since the owner may have restarted with other limits. The sample still proves
  a random owner's result first, or one owner that always declines would shield all others.
- **Test:** `sample_passes_no_owner_that_declines_only_the_auditors_scan` failed before the fix.
- **Cost:** None.
- **Open:** [An audit without samples](../open-trust-gaps.md#an-owner-can-show-an-auditor-stricter-limits) cannot see it.
