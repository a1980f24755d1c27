# The console misled about certification, pins and outages

- **Found by:** A model tester of the clients, in a browser.
- **Tests:** `tests/test_console_assurance.py`, and the console's tests in `test_console.py`, `test_pins.py` and `test_patients.py`.
- **Cost:** A Certified answer keeps its Committed one in memory. A save or a query at a pin no longer outlasts an outage of all coordinators; a repeated save keeps its proofs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Values that certification changed were unmarked, and "these owners were not certified: 7" read as a count | The proxy dropped the Committed answer | Changed cells show the earlier value, under the same mask. The warning says "owner 7" |
| A refused wait named no owner, and its advice had no effect | The page ignored the refusal's statements, and the threshold is part of the answer | It lists the owners, and advises a new run |
| An answer stayed on the page after Save had disproved it | Every failure was treated as temporary | A failed verification removes it |
| Save and queries at a pin waited 120 s in an outage, and blamed owners | They retry until the timeout | The proxy checks the coordinators meanwhile, and before it blames an owner |
| One row, and the CSV, lacked "own claim" | Only the table had the column | One such row is a table, and the CSV has the column |
| Choosing a pin did not outdate the answer. Charts, file names and the history omitted the pin or gave the current checkpoint | They predate pins | Each has the pin and its checkpoint |
| The mask's label said "records" with patient keys | It was fixed text | It follows the schema |
| A double click on Cancel restarted the wait | Another button moved under the pointer | A second click counts only on the first click's button |
| The page scrolled sideways on a phone | The header could not wrap | It wraps |

The false warning about the mask in a refusal was already gone, and now has a test.
