# One unreadable sector kept the owner from starting

- **Found by:** a model reviewer of the known bugs.
- **Symptom:** Any failed read of `rows` ended the start, so no load could repair it.
- **Cause:** The scan treated only wrong bytes as damage.
- **Fix:** A page that fails with `EIO` is damage, and the writer never reuses its offsets, because the failure may be transient.
- **Tests:** `unreadable_sector_loses_exactly_its_records`.
- **Cost:** None.
