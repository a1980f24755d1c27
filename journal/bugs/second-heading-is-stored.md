# A heading after a sparse record was stored

- **Found by:** A model's reading of the shape checks.
- **Symptom:** `Ward 1,,,` was stored as a record of NULLs if it followed `K7,,,`, and both preceded the first full record.
- **Cause:** `ShapeChecker` held one possible heading. It ignored others until a later record showed that this one was a record too.
- **Fix:** It holds the first row of each shape, up to 256 at a time.
- **Test:** `refuses_a_heading_after_a_record_without_a_mapped_field`.
- **Cost:** The refusal of such a row no longer depends on the order of rows, so a record that is shaped like a heading needs
  `--totals-rows keep` there too.
