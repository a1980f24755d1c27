# A truncated value was stored without a message

- **Found by:** A model reviewer of outside contracts.
- **Symptom:** `export | gzip | vfq owner ingest -` stored 125.00 as 12.00 after the exporter failed. A regular file did so without a note.
  Zero padding after gzip and long Zstandard windows were reported as damage.
- **Cause:** A compressor's trailer was taken as proof that the content is complete. The decoders had their default settings.
- **Fix:** The ending of the decompressed bytes is recorded while they are parsed, and a regular file gets a note. Windows of up to 2 GiB
  are read. Padding stays an error that names it, since a crash while members are appended leaves the same bytes.
- **Tests:** `compressed_pipe_must_end_after_a_row`, `notes_a_file_without_a_final_line_break_in_any_compression`,
  `intact_compressed_file_is_not_reported_as_damaged`.
- **Cost:** A Zstandard file can take up to its window in memory.
