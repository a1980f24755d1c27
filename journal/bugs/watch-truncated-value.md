# watch stored a truncated value

- **Found by:** A model tester of the operator's tools.
- **Symptom:** An upload that stalled for 10 minutes stored 12 for 1234.50.
- **Cause:** After that wait, a last line without a line break counted as complete.
- **Fix:** It is refused, as in a pipe. Nothing in a file tells the two cases apart, so a mapping can declare
  `allow_unterminated_line`.
- **Test:** `watched_file_that_ends_inside_a_line_is_refused`.
- **Cost:** Exporters that write no final line break need that setting.
