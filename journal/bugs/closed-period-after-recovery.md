# A pending answer never became Certified after a recovery

- **Found by:** a model tester, as a lead.
- **Symptom:** after `steward recover`, even of a healthy registry, `finalize` excluded the owners that were not yet attested.
- **Cause:** a certifier deletes the closed periods of an earlier epoch, and rebuilds them. It stamped each with the epoch of its closing seal, so it deleted them again, for good.
- **Fix:** it replays the log from that seal into the current epoch, and stamps the period with that one.
- **Tests:** `test_pending_answer_of_a_closed_period_is_certified_after_a_recovery`.
- **Cost:** none. If a recovery discards entries that the certifiers had seen, they still drop all earlier replies, and the query must be repeated.
