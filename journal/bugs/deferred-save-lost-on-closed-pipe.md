# A deferred save wrote no file after its output was closed

- **Found by:** a model tester of the clients.
- **Symptom:** `vfq query --save FILE | head` exited with 1 and no message, if owners appended faster than they proved.
- **Cause:** that path prints before it saves, and returned at the broken pipe.
- **Fix:** the error of printing is returned after the save.
- **Test:** `deferred_save_writes_its_file_although_stdout_is_a_closed_pipe` runs the real command. It takes 22 s, because two
  checkpoints must expire.
- **Cost:** none.
