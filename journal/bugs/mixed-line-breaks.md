# Mixed line breaks dropped rows

- **Found by:** A model tester of data files.
- **Symptom:** The cases `cr-line-ends-drop-rows` of `files` did not give their expected rows.
- **Cause:** A block with one LF had its CR line ends uncounted, so later records got the line numbers of title rows.
- **Fix:** Blocks and records count line breaks with one function.
- **Test:** `mixed_line_breaks_lose_no_row`.
- **Cost:** None known.
