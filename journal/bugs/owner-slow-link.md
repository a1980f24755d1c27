# An owner on a slow link neither published a merge nor received a large catalog

- **Found by:** Model testers of histories (`history/slow_uplink_blocks_publication`) and of the registry.
- **Symptom:** Each attempt timed out, forever.
- **Cause:** Writes and syncs had 5 s, whatever their size.
- **Fix:** A root gets time for its transition proof, which doubles after each timeout. A sync does not count the time in which its
  reply is arriving.
- **Test:** `owner_publishes_a_merge_whose_upload_takes_longer_than_the_request_timeout`,
  `owner_receives_a_state_that_takes_longer_than_the_request_timeout`.
- **Cost:** A large root goes to the second coordinator later. Replies to queries still wait behind it.
