# A review of certifiers

A model that had not written the code read the certifier, the registry's rules, the owner's certification and the verifier of Certified
files, and tried the cases below on clusters of local processes. It found no way to certify a false value, and no honest owner that
stayed overdue. It read the argument's statement, weights and opening, but neither the prover's arithmetic nor the reference verifier.

## Fixed

| Bug | Evidence | Fix |
| --- | --- | --- |
| A certifier that was enrolled or got a new key in a period relieved a fallback. Earlier answers of that period ignore its key, so they never became Certified | With three certifiers and two more enrolled after a query, `finalize` reached 1 of 12 owners, and 12 with the fix | An attestation by a key that is newer than the period's first round equals no other |
| A certifier kept settled periods for its peers until the whole feed was half full. With one of two coordinators down, the other filled its share first, and its new entries became exceptions | With `max_disk_mib = 1` and a period of 5 s, exceptions began after about 45 s. With the fix, the same run had none | Settled periods go once any coordinator has used half of its share |

The first fix could have kept fallbacks active while deadlines are suspended. That would ask again for periods whose files a fallback has deleted,
and the rebuild could lose those of an overdue owner. So an attestation is classified once, when it is logged.

A first run of the second fix still had exceptions. With a coordinator down, periods closed about 10 s late, so three periods of 5 s were
pending, and those did not fit.

## Held

- Owners that add or hide one record were excluded from Certified counts, a median, a minimum and a summary, and became overdue. At a pin, `finalize` failed until they were.
- A standalone owner certified across upserts, deletes, an undo, `clear`, a pin that it then dropped, a retired attribute, stricter disclosure limits,
  and the extreme values of every attribute type.
- It was killed with patient, cohort and window results due while all certifiers were paused, and became overdue. After the period had expired, it was
  restored from an old backup, and one certifier was wiped. It caught up once it had repeated its loads.
- Pending answers became Certified after `cluster down` and `up`, also 70 s later, since the registry clock stands still. They did too after the loss of all
  registry disks and `steward recover`.
- Networks of `abfe360` and `d04b6dd` were upgraded, enrolled certifiers by the manual's steps, and certified their first period of ten minutes.
- With two liars among four owners and `max_disk_mib = 1`, a certifier deleted its oldest unsettled period. Later answers were Certified without the liars.

## Remaining limits

- An answer stays Committed if fewer than three of an owner's certifiers keep their keys until its period is attested. Rotate at most two of five in a period.
- A wiped certifier cannot rebuild an expired period. After three such losses, an overdue owner needs `waive-period`.
- A reset waives the rest of its period too, so answers of that time are Certified only without the owner.

Not tried: separate hosts, and owners large enough for costly samples. Compaction and an owner's new key have only the owner's own test.
