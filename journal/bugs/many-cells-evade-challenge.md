# A claim with many cells could not be challenged

- **Found by:** A model review of the known bugs
- **Symptom:** The registry rejected the challenge of 214,744 cells by an owner of 3 million rows, because the proof could have 2 GB. So
  an owner that invented enough cells could not be challenged.
- **Cause:** A challenge covered the whole claim, and an answer must fit 64 MiB.
- **Fix:** The claim is halved at the median key of a group until the answer fits, and the challenger's salt selects each half. The owner
  proves the restricted scan like any other, so no format changes. This had been rejected because it rarely finds one false cell. But it
  does find cells that were invented in bulk, and an owner that answers nothing.
- **Tests:** `claim_with_many_cells_is_challenged_in_a_part_that_the_salt_selects` replaces the expected failure.
  `honest_owner_proves_each_half_of_its_claim` checks real proofs at five kinds of level. A real cluster admitted the challenge above, and
  its owner answered.
- **Cost:** That challenge took about 1 s to log. An earlier release's leader still rejects it.
- **Open:** At 50 million rows, a challenge covers 3,125 of 200,000 cells. [A very long code list](../open-trust-gaps.md) cannot be split
  (`known_issue_claim_with_a_very_long_code_list_can_be_challenged`).
