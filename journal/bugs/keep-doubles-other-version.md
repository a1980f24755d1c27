# `keep` doubled another version of a growing file

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After a recovery, an earlier version of a stored export turned 30 rows into 50. After the upgrade from 0.1.0, a grown
  export with a totals row turned 1,100 into 2,100. Mapping another column did the same to such a file.
- **Cause:** `keep` compares no rows, and found only an earlier file with the same digests or bytes.
- **Fix:** The rows after any prefix are compared in order with each load that starts with the same values. If they are equal
  until either ends, the file is refused. Skipping them would be a guess, since `keep` declares equal rows new.
- **Tests:** `keep_refuses_an_earlier_version_of_a_stored_file`, `keep_refuses_a_grown_file_that_neither_digests_nor_bytes_identify`.
- **Cost:** Up to two more passes over such a file. New records that do match need `--load-id`.
- **Later:** Fewer than 8 rows were still added, until [a further fix](remaining-doubled-rows.md).
