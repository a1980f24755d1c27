# Five outputs that misled their reader

- **Found by:** testers of the clients and of loads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| In the proxy's catalogs, `attisdropped = 'f'` and `'date'::regtype` matched no row | Casts were dropped, and SQLite's integers equal no text | An operand that is compared with spellings of booleans is converted to those. `regclass`, `regtype` and `regnamespace` convert both ways, and literals of other reference types are refused | `catalog_literal_matches_its_rows` |
| `diagnosis_code = 'E11.6'` counted 0 without a warning | Only a list of codes tells a parent from `E11.9`, and a warning for each code would be ignored | Such a code gets the warning if the result has no row, a 0 or a NULL. A parent that some owners record as it is still gets none | `test_equality_with_a_long_code_warns_of_subcodes` |
| `finalize` reported a change of NaN | Cells were compared with `!=` | They are compared as SQL does | `nan_is_no_change_of_a_table` |
| A Committed study did not mark its owners' own claims | The description of a logged answer returned before that line | Both descriptions end in it, and `study` prints all their lines | `test_study_marks_rows_that_are_the_claim_of_their_owner` |
| A load's error printed `patient_id=004417` from a path | Only the file's content was redacted | Any column can be mapped to the key, so names omit each partition value with a digit, except a period. The file's number identifies it | `test_error_omits_a_patient_identifier_in_a_path` |

- **Cost:** Messages also omit harmless values, such as that of `clinic=12`. `owner loads` still lists the paths that were passed, to repeat them.
