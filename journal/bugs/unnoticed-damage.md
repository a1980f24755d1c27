# Damage went unnoticed, and any I/O error counted as damage

- **Found by:** A model review.
- **Symptom:** An idle owner with damaged rows stayed ready until its next start. A failed read was reported as `data_lost`.
- **Cause:** Only a start or the publisher verified `rows`, and row proofs mapped every error to one reason.
- **Fix:** The owner verifies `rows` every 24 hours, and when a row proof finds damage. An I/O error is reported as `offline`.
- **Test:** `idle_owner_reports_damaged_rows`, `only_damage_is_reported_as_lost_data_and_shows_in_the_status`.
- **Cost:** One read of `rows` a day, which the page cache may serve.
