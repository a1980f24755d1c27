# A state transfer let a request repeat

- **Found by:** A model, which listed it as a known issue
- **Symptom:** A node accepted a snapshot without its recent requests, and then admitted a logged reset again. With the sender, it
  could be a majority.
- **Cause:** The recent requests and the open rounds are outside the state root, so no checkpoint covered them.
- **Fix:** From format version 3 on, each node appends their digest to the nonce roots of each seal, and compares a snapshot with
  that last root. The state root and the verifiers are unchanged, and earlier logs replay as before.
- **Test:** `snapshot_lets_no_request_repeat`
- **Cost:** Each seal has 32 more bytes, and room for one nonce root fewer. Each node hashes both lists for each seal. The data of a
  network that reached the unreleased format version 3 before this fix does not replay to the same log.
