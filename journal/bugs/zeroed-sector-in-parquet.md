# A zeroed sector in a Parquet file gave wrong values

- **Found by:** A model tester saw it once. Zeroing sampled blocks of 512 and 4,096 bytes, in 18 files from PyArrow
  and DuckDB, reproduced it.
- **Symptom:** Amounts became 0, and dates and codes became their column's first value, with exit code 0. With PyArrow's defaults, 5
  of 150 zeroed sectors were misread. None was in a file with page checksums.
- **Cause:** Checksums were verified, but both writers omit them by default. Zero bytes are valid numbers and dictionary indexes, and
  compression does not reveal them in a page that it leaves as it is.
- **Fix:** 256 aligned zero bytes in a page of a mapped column are an error where no valid file has them: in a dictionary, in the indexes of
  a writer that encodes repeats as runs, and in plain numbers whose declared minimum is positive. The same experiment then misread only
  uncompressed plain ages, which included 0. All 96 valid files with long runs of zeros and NULLs, from PyArrow, DuckDB, Polars and
  fastparquet, still gave the same rows.
- **Rejected:** Refusing zeros in the stored bytes, as for CSV. A column of zero amounts has them, and so can compressed data.
- **Test:** `tests/ingest/damaged_parquet.rs`.
- **Cost:** None that was observed.
- **Limit:** `known_issue_damaged_parquet_without_checksums_is_refused`. No reader can fix it: the damaged file has the bytes
  that its writer would produce for a column with those zeros. Unmapped columns, other writers' indexes, other encodings and plain decimals
  that are stored as bytes are not checked either.
