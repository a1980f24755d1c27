# The auditor mostly samples the first query after an idle time

- **Found by:** A model tester of the core
- **Symptom:** With 8 statements in sequence every 10 s, 15 of 21 samples were of the first. Steady load is not affected.
- **Cause:** A sample is the first round after a random time, so a round's chance is proportional to the idle time before it.
- **Fix:** After the first round, a sample waits as long again as it has waited, up to 2 s, and chooses uniformly among the rounds so far.
  Coordinators drop results after 1.5 s, but owners evaluate an auditor's sample anew, and a round stays open for 10 s. A busy network
  has no idle time, so a sample downloads few further rounds there.
- **Tests:** `samples_cover_all_rounds_of_a_burst` was an expected failure, and now bounds the share of every round. In a real cluster with
  40 such bursts, the first statement had 21 of 30 sampled scans before, and 2 of 26 after. Each of the eight then had 2 to 6.
- **Cost:** Samples of an idle network start up to 2 s later, and so are somewhat fewer. Statements after a script's first 2 s are sampled
  only as often as in a busy network.
