# The registry kept overdue periods without a bound, and a lone liar was never overdue

- **Found by:** a model's design review, and the model that listed the known bugs.
- **Symptom:** each period with an overdue owner stayed in every node's ledger and at its certifiers, even after that owner's revocation. An overdue owner that still had results,
  as at a pin, added one in every period. And an owner that was the only one asked in a period was never late.
- **Cause:** only an attestation or a waiver removed a period. The rule for late owners predates the certifiers' reports, which now show whether they were able to attest.
- **Fix:** in format 5, an owner that is overdue for an expired period is late for no period that begins afterwards. An expired period keeps only its overdue owners, and a revoked one
  is reduced to one period number, which keeps it overdue. Without another owner, the reports alone decide.
- **Tests:** `results_of_an_overdue_owner_keep_a_bounded_number_of_periods`, `revoked_owner_keeps_no_period_and_stays_overdue_until_a_waiver`,
  `only_owner_with_results_is_overdue_only_if_most_certifiers_were_able_to_attest`.
- **Cost:** an overdue owner that is revoked and enrolled again needs a waiver. A network's only owner now becomes overdue if it is offline past a deadline, until it has caught up.
