# Misreads that only a whole file shows

Two misreads had been called undecidable, because each row is valid.

| Misread | Evidence | What failed first |
| --- | --- | --- |
| The headings of a grouped report are stored as records | Every run of a column's value starts with a row that has only that value, in at least two groups. For an unmapped column, the first row has only a text there | A rule on shapes alone missed a mapped column |
| A column of ICD-9's E and V codes is stored as ICD-10 | All codes are spelled like ICD-9, and one is above E909, where ICD-10 has none | Refusing each such code broke files of synthetic codes, such as `E940` among thousands of others |

Both are refusals, and the first row of an ordinary file ends the check. A column with only codes that both systems have, such as `E8889`,
stays undecidable.
