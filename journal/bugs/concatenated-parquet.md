# Concatenated Parquet files loaded only their first part

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `cat part-*.parquet` loaded 10 of 20 rows with exit code 0.
- **Cause:** The offsets of the last footer were valid in the first part.
- **Fix:** A file is refused if it holds the end of one file and the start of another. The first fix searched only after the last
  column chunk, and a second tester passed it with a longer last part.
- **Test:** `refuses_concatenated_files`.
- **Cost:** The file is read once more.
