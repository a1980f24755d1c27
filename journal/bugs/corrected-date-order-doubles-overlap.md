# A corrected date order doubled the overlap of a file with a day above 12

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** After a wrong `--date-order month-first`, an overlapping file that reached `13/03/2025` gave 200 rows instead of 150.
- **Cause:** One field that was invalid with the recorded options ended their comparison for the whole file.
- **Fix:** Such a field has its current value. As NULL, it could have matched a stored row without a date.
- **Test:** `earlier_date_order_applies_although_a_day_exceeds_12`.
- **Cost:** After a real change of the order, a file with a day above 12 and a matching row now needs `--repeated-rows keep`.
