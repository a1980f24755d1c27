# A time that lost its leading zeros added its row again

- **Found by:** A model tester of ingest.
- **Symptom:** Without a key, the overlap was added again when `03/21/2025 09:30` became `3/21/2025 9:30`, as it does in a spreadsheet.
- **Cause:** A mapped non-ISO time is hashed as text, and both spellings have one kind.
- **Fix:** Each row is also looked up with and without the zeros of its date and of its hour. No stored hash has changed, so this finds rows
  of `b899c76` too. `keep` seeks versions of the export in the same four spellings.
- **Tests:** `mapped_non_iso_time_matches_without_its_leading_zeros`, `respelled_number_is_uncertain_although_its_time_lost_its_leading_zeros`,
  `keep_adds_no_grown_file_whose_times_lost_their_leading_zeros`.
- **Cost:** Four more hashes for each such field. For a million such rows in test builds, two runs each on shared cores, a first load took
  2.2 and 2.4 s of CPU instead of 1.1 s, and one that repeats half of them 14 and 17 s instead of 8 and 10 s.
- **Open:** Other changes that keep the kind (`known_issue_mapped_non_iso_time_matches_with_other_separators`). Each further property
  multiplies the spellings, so only hashes by value can cover all, and those need a third fingerprint version.
