# Hung cold storage could take all of a node's blocking threads

- **Found by:** a model tester of the operator's tools, by reading.
- **Cause:** each request for an old root, tile, attestation or consistency proof blocked a thread on the mount. The node authenticates writes on the same 512 threads.
- **Fix:** a request first reads only local blocks. At most 16 then read cold storage at once, and the others fail after 2 s.
- **Tests:** `hung_cold_storage_holds_few_threads_and_delays_no_local_read`.
- **Cost:** a request that needs a cold block repeats its local reads.
