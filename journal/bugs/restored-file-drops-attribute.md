# A grown file lost the values of an announced attribute after a restore

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The file restored 20 rows and added 10 with exit code 0, but those 10 had NULL in the attribute.
- **Cause:** A load has the attributes of its first row. A grown file was split only where stored rows followed the gap.
- **Fix:** It is also split at the logged first row of each attribute, where a load must have ended.
- **Test:** `grown_file_keeps_the_values_of_an_attribute_that_was_announced_before_the_loss`.
- **Cost:** The owner's status has one more field, in the unreleased control protocol 5.
