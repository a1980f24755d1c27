# A file that was skipped as a repeat was loaded after a change of options

- **Found by:** A model tester of the owner.
- **Symptom:** After an edit of the mapping and a restart of `watch`, the count was 200 instead of 100.
- **Cause:** A load without rows left its content key unused, so the file was compared again under the new options.
- **Fix:** Such a load stores its profile and the root of the rows before it. While those rows are stored, the file counts as
  loaded, and options that change its values are refused.
- **Test:** `file_that_added_no_row_is_not_loaded_again_with_other_options`. `file_that_added_no_row_replaces_the_lost_rows_that_it_repeated`
  guards the exception.
- **Cost:** A new record type in `rows`. To add a file that was skipped by mistake, pass an unused `--load-id`. A file that an
  earlier program skipped is recorded only when it is offered again.
