# A command could crash as it ended

- **Found by:** A model developer, in the kernel's log. It happened once in many thousands of commands.
- **Symptom:** A segmentation fault of `vfq` on its main thread, at a read in glibc's `pthread_detach`.
- **Cause:** Inferred from that address, and not reproduced. `pthread_detach` reads the thread's descriptor after it has marked the
  thread as detached, when an exiting thread may already have unmapped it. Tokio's `shutdown_background` tells its threads to exit
  and then detaches them.
- **Fix:** The runtime is dropped on another thread, which joins its threads.
- **Test:** None, because the window is one instruction.
- **Cost:** None. An owner's blocking pools still end with `shutdown_background`, but only when the owner stops.
