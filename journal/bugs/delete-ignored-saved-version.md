# `--mode delete` ignored the version column of a mapping

- **Found by:** A model tester of the owner.
- **Symptom:** A deletion of version 3 removed version 5.
- **Cause:** The mapping's version columns were dropped, so that a plain list of keys could be read.
- **Fix:** They are dropped only if no file of the load has one.
- **Tests:** `delete_uses_the_version_column_of_a_mapping_if_its_file_has_it`.
- **Cost:** Such a list is hashed twice.
