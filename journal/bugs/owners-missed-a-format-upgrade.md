# Owners missed the upgrade from format 4 for up to a minute

- **Found by:** A model tester of the registry
- **Symptom:** An owner that had restarted before `steward upgrade` stayed unready, and blocked loads, until its periodic sync.
- **Cause:** That upgrade changes only the catalog's counters, and coordinators notified owners only of changed tables.
- **Fix:** A coordinator notifies all owners when the format version rises.
- **Test:** `notifies_every_owner_once_of_an_upgrade_that_changes_no_record`
- **Cost:** One sync of each owner for each upgrade.
