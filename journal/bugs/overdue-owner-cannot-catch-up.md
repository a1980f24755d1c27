# An overdue owner could not catch up once certifiers had lost its period

**Found by:** A model's review of the design.

**Symptom:** After three wiped or full certifiers, an honest owner stayed excluded until the steward waived the period.

**Cause:** A release needed three attestations. A full certifier deleted its oldest period, which is the one that an overdue owner needs. One owner's
damaged file also deleted the whole period, which cannot be rebuilt after its expiry.

**Fix:** An owner returns once its attestations outnumber the reports. Eviction spares late owners' files. Damage deletes only that owner's, and a rebuild replaces a period only when it succeeds.

**Tests:** `overdue_owner_catches_up_although_two_certifiers_are_full_and_three_are_wiped`,
`overdue_owner_is_released_only_once_its_attestations_outnumber_the_reports`, `damage_costs_only_the_files_of_one_owner_also_after_a_restart`.

**Cost:** Late owners' files count first against `max_disk_mib`, and can exceed their half of it.
