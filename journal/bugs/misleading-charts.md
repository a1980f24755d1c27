# Charts misled

- **Found by** a model tester of the console.
- **Symptom:** January was labelled `2024`, a legend had no title, a mask reset the measure, constants and dates were charted, and
  long labels became equal.
- **Cause:** labels were derived from the values alone, each redraw forgot the choice, and every output but a key was a measure.
- **Fix:** labels follow the grouping, lose their middle, and are numbered if they collide. A measure is a number that depends on
  an aggregate. The chart uses the verified query instead of parsing the text again.
- **Test:** the `test_chart_*` tests in `tests/test_proxy_consistency.py`.
- **Cost:** none.
