# An error printed a patient's identifier

- **Found by:** A model tester of the owner.
- **Symptom:** The error about a subtotal printed its label, `004417 Total`. That about a file without a header printed its first record.
- **Cause:** Only invalid values of the patient column were redacted.
- **Fix:** Errors omit labels of that column. They also omit words with digits from other labels, and from a header that lacks the column.
- **Later:** A path printed `mrn=QWERTZ`, because only values with a digit were omitted, and `subject_ids=17`, because its name ends like the period `ds`.
  Any column can be the patient's, so a path now keeps only the values whose name has a period as its last word.
  A model tester then saw `birth_date=1950-02-03` and the `.ABC` of `mrn=X.ABC`. Dates of births and deaths are now omitted, and only a data file's extension is kept.
- **Tests:** `opt_out_holds_in_any_spelling_until_it_is_lifted`, `error_omits_each_partition_value_except_that_of_a_period`.
- **Cost:** Such a header's names with digits are not shown, nor is a partition such as `payer=medicare`. Its file is identified by a number.
