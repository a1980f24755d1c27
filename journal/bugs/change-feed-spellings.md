# Change feeds lost deletions and doubled records

- **Found by:** A model tester of data files.
- **Symptom:** `--delete-if is_deleted=true` kept rows with `t` or `1`. The key `701.0000000000` added a second row for `701`. An error
  advised `--multirow-keys`, which stored both images of an update.
- **Cause:** Flags were compared as text, a key lost only a fraction of one zero, and the advice ignored the version.
- **Fix:** A boolean word matches every spelling, and a new key loses any fraction of zeros. With a version, the advice names before images.
  [The design](../input-identities.md) explains how stored keys stay valid.
- **Tests:** `boolean_word_matches_every_spelling_except_in_a_legacy_recovery`,
  `key_is_stored_as_its_alias_unless_an_earlier_release_has_stored_it_as_written`,
  `change_feed_matches_decimal_keys_and_is_not_advised_to_store_both_images`.
- **Follow-up:** A model tester of the fix found that the key `2.000`, with a thousands separator, replaced `2`, and that a tombstone for `1.00`
  hid the live key `1`. Such a key, version or flag now needs `--decimal-separator`, and the live key wins. The tests are
  `three_zeros_that_can_be_a_group_require_the_decimal_separator` and `tombstone_of_a_written_key_counts_only_while_it_rejects_the_record`.
- **Cost:** A key with such a fraction is hashed and spooled twice. A dry run of 2 million such rows took 0.44 s instead of
  0.30 s, and one with other keys 0.31 s instead of 0.32 s (medians of 11, test profile, 32 shared cores).
  If a tombstone of a key's written form can reject a record, the stored keys are read once more.

A later model tester found that `--delete-if status=1.000` also deleted the status `1`, because only the field was checked for ambiguity. The rule's text
is checked too, in `three_zeros_that_can_be_a_group_require_the_decimal_separator`.
