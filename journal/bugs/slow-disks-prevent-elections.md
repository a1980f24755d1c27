# Slow disks or links left the registry without a leader

- **Found by:** A model tester of the registry
- **Symptom:** With syncs of 600 ms, five processes went through 101 terms in 2 minutes and answered nothing. With a one-way
  delay of 300 ms, the simulation had 30 elections a minute.
- **Cause:** The election timeouts were fixed, and shorter than a round trip.
- **Fix:** Nodes ping each other through their consensus threads, and multiply the timeouts by up to 4 while the fastest quorum
  is slow. The same processes then kept one leader, and took 2 s for a query and a load.
- **Test:** `keeps_one_leader_if_round_trips_exceed_the_base_timeout`
- **Cost:** Five pings a second to each peer. For 20 s after a majority was slow, replacing a silent leader takes up to 4 s.
