# A CSV file that was cut after `}` counted as complete

- **Found by:** A model tester of the operator's tools.
- **Symptom:** An upload stalled inside the key `{8B86}-1`. `watch` stored that record twice.
- **Cause:** The endings of JSON and Parquet were accepted in every format.
- **Fix:** They are accepted only if the file starts in that format.
- **Test:** The pipes in `owner_files.rs`.
- **Cost:** None.
