# A brief slowdown of the link refused a result

- **Found by:** a model tester of limits.
- **Symptom:** A link that fell from 8 to 0.8 Mbit/s for 2 s had a result of 2 MB refused after 1.3 s. It would have arrived in 4.7 s.
- **Cause:** The forecast extended the median of one second to the whole round.
- **Fix:** A refusal before the round's end needs 3 s of samples, and assumes the rate of their fastest quarter.
- **Tests:** `refuses_only_what_most_coordinators_announce_and_a_steady_rate_cannot_deliver`.
- **Cost:** A result that is too large occupies the link for 2 s more. A slowdown of over 3 s at its start still causes a refusal.
