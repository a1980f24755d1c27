# An unconfirmed announcement displaced a confirmed attribute

- **Found by:** A model tester of the operator's tools
- **Symptom:** The surviving node held an announcement that no other node had received. `steward recover` reported the confirmed
  attribute with that identifier as lost, and its owner could not publish (`epoch_unconfirmed_announcement_wins`).
- **Cause:** `RestoreAttribute` could only append a definition.
- **Fix:** It replaces a definition to which no root commits, with its views and announcements, and retires another such one that
  has the name. No root can commit to an unconfirmed announcement. The report lists the replaced ones.
- **Test:** `confirmed_attributes_replace_unconfirmed_ones`; `attribute_of_a_surviving_root_is_not_replaced` tests the limit.
- **Cost:** The steward can replace an attribute between its first announcement and the first root with it.
