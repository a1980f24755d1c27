# A suggested view did not serve its statement

- **Found by** model testers of answers: `answers/suggested_view_does_not_serve`.
- **Symptom:** `view create` refused the suggestion, or the query asked for it again.
- **Cause:** the bound `[` after `Z` counted as a wildcard, and no view serves weeks or `CASE`.
- **Fix:** the bound is valid, and the error says when no view can serve.
- **Test:** `every_suggested_view_serves_its_statement`.
- **Cost:** none.
