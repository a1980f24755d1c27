# A keyless correction of a row of 0.1.0 counted twice

- **Found by:** A model tester of the operator's tools.
- **Symptom:** 0.1.0 had loaded 100 records. After the upgrade, 20 new records and one with a corrected amount gave 121 rows, with no
  message. The same file was refused if a later release had stored the 100.
- **Cause:** Corrections were found by the stored hash of a row's date and unmapped fields. 0.1.0 stored none: its fingerprint covers the values too.
- **Fix:** The unmapped fields of each new row are hashed with the values of each row of 0.1.0 that has its date. The file is refused if exactly
  one fingerprint matches, and the file does not repeat that row. The check follows the earlier readings, so that a text which `--null` now
  replaces is no correction. If 0.1.0 inferred identifiers, only 16 bits cover the other fields. So matches count only if the file has at most
  16 other pairs with equal identifiers for each, which limits refusals by chance to about one in 4,096 files that have such pairs.
- **Test:** `refuses_a_keyless_correction_of_a_released_row`, `correction_needs_exactly_one_released_row_with_its_date_and_fields`,
  `released_row_is_not_corrected_by_another_source_or_a_file_that_repeats_it`, `replaced_text_is_no_correction_of_its_released_row`,
  `chance_match_of_sixteen_bits_is_no_correction`.
- **Cost:** Without `--repeated-rows`, or with `skip`, a keyless file that has dates of 0.1.0's rows takes another read of those rows, another
  pass for each of their layouts, and up to 2^28 fingerprints. A second record with the date and all unmapped fields of a row of 0.1.0 is now
  refused until the user chooses an action, as it is after later releases. With 500,000 such rows on 100 dates, 100,000 new rows of those dates
  reached the limit and took 7.8 s in a development build, against 0.5 s before in a release build (one run each, on a loaded machine).
- **Open:** A correction is missed beyond 2^28 pairs, under a `--source`, among many new rows with stored identifiers
  (`known_issue_finds_a_correction_among_new_rows_with_its_released_identifier`), and if the identifiers of 0.1.0 are unknown
  (`known_issue_finds_a_correction_of_a_released_row_with_unknown_identifiers`). In the last two cases, 16 bits cannot tell it from chance.
  The other actions add such a row without the note that they print for rows of later releases.
