# A recovery retired a confirmed attribute

- **Found by:** A model's review of the code. A model developer reproduced it on a running network
- **Symptom:** The survivor had two unconfirmed attributes, the second of them `weight`. The lost history had retired `weight` and
  announced it again with that identifier and definition. After the recovery, `weight` was an unknown column, and no line said so.
- **Cause:** Restoring the first `weight` retires the second for its name. The plan then compared definitions without their retirement.
- **Fix:** The plan restores an attribute that it has retired itself, and `RestoreAttribute` admits that. It keeps and reports a
  retirement that the log already had.
- **Test:** `restoration_of_a_retired_attribute_keeps_its_successor_in_use`
- **Cost:** If the command is interrupted between those two writes, its repetition only reports the retirement.
