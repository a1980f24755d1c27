# A new leader put a logged request into a second round

- **Found by:** A model, which listed it as a known issue
- **Symptom:** In the simulation, a request that was repeated after an election got a second round, which owners evaluate again.
- **Cause:** A leader knew only the requests that it had admitted itself.
- **Fix:** At its first checkpoint, before it closes any round, it takes the requests of the open rounds out of its queue, and
  treats them as admitted.
- **Test:** `new_leader_puts_no_logged_request_in_another_round`
- **Cost:** None. A node holds only the rounds of the last 10 s that follow its snapshot, so an older request can still repeat.
