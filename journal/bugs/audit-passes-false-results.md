# An audit passed an owner whose every result was false

- **Found by:** A model tester of the core
- **Symptom:** An owner that doubled its results was `consistent` in 10 of 10 audits.
- **Cause:** An audit's scans had no filter, so a doubled result exceeded the owner's row count. Such a claim is invalid, and only
  valid claims were compared with the row proof. Missing and refused results were ignored too. An owner that lied only under a filter
  was never asked one.
- **Fix:** An audit is unfinished unless every scan has a valid claim. One scan has a random range of ages as its filter. Counting only
  missing results was tried first, and the test still failed.
- **Tests:** `audit_does_not_pass_an_owner_with_invalid_results` and `audit_finds_an_owner_that_lies_only_to_filtered_scans` failed before.
- **Regression:** A model tester found that no audit of an owner with `allow_single_age = false` finished. A declined scan no longer
  counts as missing (`audit_passes_an_owner_whose_disclosure_limits_decline_a_scan`).
- **Cost:** One more scan for each audit. An owner can still recognize an audit, so only samples of other analysts' rounds expose one
  that does.
