# A format with `%Y %Z` added rows of `b899c76` again

- **Found by:** A model tester of ingest.
- **Symptom:** After the upgrade, an unchanged job with `--date-format '%a %b %d %H:%M:%S %Y %Z'` and a local `--time-zone` added each
  overlapping row whose date the zone moves, with exit code 0. So did `%Z` before the time. `%Z %Y`, and rows of `d04b6dd`, were not affected.
- **Cause:** [An earlier fix](zone-after-year.md) changed the dates that the same options give, and a file was read again only for other options.
- **Fix:** With such a format, the file is also read without its zone. A match is an error until `--changed-rows skip`. Loads that recorded
  the kind of a non-ISO time are left out, since `b899c76` recorded none.
- **Test:** `row_matches_although_an_earlier_release_ignored_its_zone`, with profiles and hashes of `b899c76`.
- **Cost:** Such a job reads its file at least twice more if it has a key or loads of `b899c76`. The stored dates stay as written.
