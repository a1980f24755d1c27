# A job was refused, or lost rows, after its export changed the date order

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** After March in month-first order, a day-first file for 25 March to 5 April was refused. The advised flags gave 430 or 350
  rows instead of the 360 of `d04b6dd`.
- **Cause:** The fix in `corrected-date-order-doubles-overlap.md` made `25/03` valid under month-first, so `03/04` matched 4 March.
- **Fix:** That fallback is not used if a load with the earlier options has stored a day above 12.
- **Rejected, without code:** Deciding for each load. A weekly job has correct loads without such a day, which would still be matched.
- **Test:** `export_with_days_above_12_may_change_its_date_order`.
- **Second fix:** If the export changed before its flag did, the overlap doubled again (250 rows instead of 200). A day above 12 now confirms
  only its own load and earlier ones: `corrected_date_order_matches_after_a_load_with_a_day_above_12`.
- **Cost:** After a change of order, each load scans stored dates back to the last load with such a day (not measured). A match with a later,
  correct load needs a code.
