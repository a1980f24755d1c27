# A restore that was split at an announcement doubled rows or exited with 2

- **Found by:** A model tester of [an earlier fix](restored-file-drops-attribute.md).
- **Symptom:** The start of a grown file was stored, and the rest was refused with "nothing was loaded". With `keep`, 30 rows became 35.
- **Cause:** The restored attribute changed the file's digests, and the first part had a random load ID, so nothing identified it as a
  prefix. Errors after its commit kept their exit code.
- **Fix:** The part's ID derives from the file's bytes and its first row, so a repeated command recognizes it too. Any later error
  exits with 5, unless the owner has discarded the part.
- **Test:** `grown_file_that_is_split_at_an_announcement_adds_each_row_once`.
- **Cost:** A pipe was read without the later attribute, so it exits with 5 after the first part, and the command must be repeated.
