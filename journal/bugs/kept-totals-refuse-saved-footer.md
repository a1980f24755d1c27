# A mapping with `--totals-rows keep` refused its own footer

- **Found by:** A model tester of ingest.
- **Symptom:** Each later file that ended with `Total,,100` was refused. The advised permission could lose a record.
- **Cause:** That option computed no shapes, so any footer with valid values looked like a record.
- **Fix:** Shapes are always computed. With that option every row counts as a record, and only the declared footer is compared with them.
- **Test:** `saved_footer_is_recognized_although_totals_rows_are_kept`.
- **Cost:** Such loads compute shapes as all others do, and share `known_issue_saved_footer_omits_no_record_that_resembles_a_trailer`.
