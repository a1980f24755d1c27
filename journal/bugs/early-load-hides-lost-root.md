# A large load before `steward recover` hid the rows of a lost root

- **Found by:** A model developer, who enlarged the load of [another reproduction](load-before-recover-stops-owner.md)
- **Symptom:** After `registry recover --missing`, an owner with a backup of 100 of its 300 rows loaded 250 new ones. The report listed
  no loss, and an answer with full coverage counted 350 of 550 confirmed rows.
- **Cause:** The steward and the registry took a logged root with as many rows to extend the lost one.
- **Fix:** `RestoreOwner` applies whenever the row log roots differ. The owner compares that prefix of its rows. It publishes a new
  root if they match, and otherwise stays excluded until a reset.
- **Test:** `loads_before_the_restoration_do_not_hide_the_rows_of_a_lost_root`
- **Cost:** An intact owner that has published on the shortened log is excluded until it has published once more. Only the owner
  compares, so a root that is in flight during the restoration ended the exclusion, until
  [a later fix](pending-root-hides-lost-rows.md).
