# `--dry-run --save-mapping` wrote nothing

- **Found by:** A model tester.
- **Symptom:** The command succeeded without the file or a message.
- **Cause:** The mapping was saved only after a stored load.
- **Fix:** A dry run saves it too.
- **Tests:** `dry_run_saves_its_mapping`.
- **Cost:** None.
