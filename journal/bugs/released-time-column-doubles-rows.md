# A time column hid released rows after a change of unit

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 200 rows instead of 150, when `d04b6dd` had stored microsecond timestamps and the next export had nanoseconds.
- **Cause:** The hash for such rows used the new form of a Parquet time, and the whole of a long text.
- **Fix:** It uses the bytes of the time and the first 401 bytes of the text, as the releases did.
- **Test:** `released_timestamp_matches_in_another_unit_beside_a_time_and_a_long_text`.
- **Cost:** A respelled field is hashed once more.
