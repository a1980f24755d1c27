# Three dead certifiers of eight made honest owners overdue

**Found by:** A model tester of certificates.

**Symptom:** In `certificates/minority_of_certifiers_excludes_owners`, 3 of 9 connected owners became `certificate_overdue`, and stayed so after all certifiers ran.

**Cause:** The deadline counted missing attestations, whether or not the owner's certifiers could have given them. The failure of both of an owner's coordinators had the same effect.

**Fix:** Network format 5 needs [reports](../overdue-reports.md) by most of the owner's certifiers, each of which must have offered the listing for long enough.

**Tests:** `three_dead_certifiers_of_eight_make_no_owner_overdue`, `owner_whose_two_coordinators_are_dead_is_not_overdue`,
`late_owner_is_overdue_only_once_most_of_its_own_certifiers_report_it_before_the_expiry`.

**Cost:** A format version and a write. An erasure waits three periods longer.
