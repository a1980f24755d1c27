# `party join` on a file in place adopted any network

- **Found by:** A model tester of the core
- **Symptom:** After a download over the directory's `network.vfq`, `join` replaced the trust file with that of another network.
- **Cause:** It compared the file with itself.
- **Fix:** It keeps a second copy, `joined.vfq`, and also compares the network with the trust file.
- **Test:** `refuses_a_foreign_or_older_file_that_has_replaced_the_copy_in_the_directory`
- **Cost:** A directory that only an earlier program has joined accepts an older file of its own network in place, once.
