# Concatenated Parquet files loaded only their first part

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `cat part-*.parquet` loaded 10 of 20 rows with exit code 0.
- **Cause:** The offsets of the last footer were valid in the first part.
- **Fix:** A file is refused if the end of one file and the start of another follow its last column chunk. Requiring the chunks to
  reach the footer would refuse valid files, since writers put indexes and other metadata there.
- **Test:** `refuses_concatenated_files`.
- **Cost:** The bytes after the last chunk are read once more.
