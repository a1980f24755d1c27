# A reset published a replacement that had lost a column

- **Found by:** A model tester of the operator's tools
- **Symptom:** A restored owner lacked one file from before an announcement, loaded a later one, and was reset. 200 rows of that
  file were published with NULL in the attribute, and no load could repair them (`reset_keeps_replacement_without_attribute`).
- **Cause:** A replacement is read with the attributes of the row index that it fills. A reset discarded an unverified
  replacement only if a stored load followed it.
- **Fix:** A load that is read without a later attribute is stored as a `ReplacementLoad`, which a reset discards unless the
  logged root or the record of the damaged load has verified it. Discarding every replacement would also drop complete ones.
- **Test:** `reset_discards_a_replacement_that_was_read_without_a_later_attribute`
- **Cost:** A new record type in `rows`. A reset also discards a right file from before an announcement, which the documented
  last step loads again. Its rows then hold NULL in that attribute, and no longer count as predating it.
