# A shared session answered at an earlier checkpoint

- **Found by:** a model tester of the clients (`clients/proxy_checkpoint_goes_backwards`).
- **Symptom:** the proxy counted fewer rows than `vfq query` just had, with the same session file.
- **Cause:** a process used its own state for 5 s without reading the file.
- **Fix:** a query of views syncs first if the stored checkpoint is later. A round has a fresh checkpoint anyway.
- **Test:** `answers_at_no_earlier_checkpoint_than_another_process_has_stored`.
- **Cost:** a file read for each query, and a sync for a query of views after a round or another process's sync (not timed).
