# A deferred save wrote no file after its output was closed

- **Found by:** a model tester of the clients.
- **Symptom:** `vfq query --save FILE | head` exited with 1 and no message, if owners appended faster than they proved.
- **Cause:** that path prints before it saves, and returned at the broken pipe.
- **Fix:** the error of printing is returned after the save.
- **Test:** only the tester's script, which throttles a real owner so that a proof takes over 10 s. It is not in CI.
- **Cost:** none.
