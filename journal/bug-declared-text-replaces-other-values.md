# `--value` and `--null` replaced fields with another meaning

- **Found by:** A model tester of clients
- **Symptom:** With `40,-` declared as 40, a reversal of `-40,00` was stored as 40. A declared month also moved its first day, and
  a declared `$-` made every `$0.00` NULL.
- **Cause:** A declaration matches by value. That value ignored the ambiguous dash and the precision of a date, and was 0 for a
  text without digits.
- **Fix:** A text with such a dash or without digits matches only as written, and a declared month matches only months.
- **Test:** `declared_text_replaces_no_field_with_another_meaning`
- **Cost:** A later export reads those fields differently, so an overlap with them is refused as a change if it has a key or
  unmapped columns.
