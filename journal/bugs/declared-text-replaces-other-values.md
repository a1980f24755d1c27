# `--value` and `--null` replaced fields with another meaning

- **Found by:** A model tester of clients
- **Symptom:** With `40,-` declared as 40, a reversal of `-40,00` was stored as 40. A declared month also moved its first day, and
  a declared `$-` made every `$0.00` NULL.
- **Cause:** A declaration matches by value. That value ignored the ambiguous dash and the precision of a date, and was 0 for a
  text without digits.
- **Fix:** A text with such a dash matches only as written, a declared month only months, and a declared text without digits only
  such texts. The first fix matched `$-` only as written, and a model tester of that fix found `$ -` stored as 0.
- **Test:** `declared_text_replaces_no_field_with_another_meaning`
- **Cost:** A record whose date `b899c76` misread is added again if it returns, unless its key lacks the date. Such a load has
  wrong dates anyway, and the changelog says to take it back. Reading every file with a declared month both ways was rejected:
  loads do not record their release, so it would refuse new records of the first day for good
  (`known_issue_finds_a_record_whose_date_an_earlier_release_misread`).
