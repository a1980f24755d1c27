# Two damaged CSV files gave wrong counts

A model tester of the operator's tools found both.

| | Zeroed block | Incomplete last line |
| --- | --- | --- |
| Symptom | 481 of 500 records were loaded, without a note | Under `keep`, the grown file was added whole: 900 rows instead of 500 |
| Cause | The zeros joined two rows in an unmapped column, where any byte was accepted | Two versions of a file had to be equal in every common row |
| Fix | 512 consecutive zero bytes are an error | The last common row may differ, and the file is refused |
| Test | `rejects_a_zeroed_sector_in_an_unmapped_field` | `keep_refuses_another_version_of_a_file_with_an_incomplete_last_line` |
| Cost | That much zero padding must be removed first | One equal row fewer causes a refusal |

If the incomplete line was the only row of its load, `keep` still adds the complete one, like any correction without a key.
