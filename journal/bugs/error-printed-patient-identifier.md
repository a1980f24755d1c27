# An error printed a patient's identifier

- **Found by:** A model tester of the owner.
- **Symptom:** The error about a subtotal printed its label, `004417 Total`. That about a file without a header printed its first record.
- **Cause:** Only invalid values of the patient column were redacted.
- **Fix:** Errors omit labels of that column. They also omit words with digits from other labels, and from a header that lacks the column.
- **Tests:** `opt_out_holds_in_any_spelling_until_it_is_lifted`.
- **Cost:** Such a header's names with digits are not shown.
