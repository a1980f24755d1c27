# A padded text differed between CSV and other formats

- **Found by:** A model tester of clients.
- **Symptom:** Without a key, `skip-identical` added the overlap again when an export with the unmapped text `"east    "` changed
  between CSV and Parquet or JSON Lines.
- **Cause:** CSV fields are hashed without the whitespace around them, and other fields with it.
- **Fix:** A row is also looked up with the hash that the other formats give it. No stored hash has changed.
- **Test:** `padded_text_is_identical_in_every_format`.
- **Rejected:** Trimming in every format, which would change the digests of stored Parquet and JSON files.
- **Still open:** `keep` compares the order of rows only with their own hashes
  (`known_issue_keep_refuses_a_padded_export_in_another_format`). Padded mapped timestamps, and rows of `d04b6dd` or 0.1.0, are
  compared as before.
- **Cost:** A batch with a padded field is hashed once more. A padded text in Parquet or JSON also matches a stored one without padding.
