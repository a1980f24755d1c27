# Zeroed sectors still lost rows

- **Found by:** A model tester of the fixes to ingest.
- **Symptom:** 199 of 500 records with `--footer-lines`, 212 of 224 with a zeroed last sector, and 494 of 500 in UTF-16.
- **Cause:** [The check](damaged-csv-changes-count.md) saw only decoded records, and needed a whole sector.
- **Fix:** The text reader checks its blocks and the footer, counts the bytes of UTF-16, and refuses two zero bytes at the end.
- **Test:** `rejects_a_zeroed_sector_in_a_footer_at_the_end_or_in_utf16`.
- **Cost:** A file that ends in zero padding without a line break is refused.
