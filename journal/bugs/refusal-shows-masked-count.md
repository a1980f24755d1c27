# A refusal showed a masked count

- **Found by:** A model tester of the clients.
- **Symptom:** `clients/refusal_shows_masked_count` printed a claimed count of 3 under a mask of 11.
- **Cause:** Only the reports of answers were masked.
- **Fix:** The one function that builds a report applies the mask.
- **Test:** `test_refusal_masks_a_claimed_count` in `tests/test_proxy_consistency.py`.
- **Cost:** The console shows no nonzero claimed count in a refusal, because it cannot mask a refusal again.
