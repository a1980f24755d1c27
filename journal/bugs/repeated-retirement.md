# A repeated retirement retired a new attribute

- **Found by:** A model, which listed it as a known issue
- **Symptom:** After an owner had announced a retired name again, repeating `steward retire` retired the new attribute for good.
- **Cause:** The command took the last attribute with the name.
- **Fix:** It refuses a name that both a retired and a current attribute have. The error shows `NAME:ID`, which selects one
  attribute and is safe to repeat. Exiting with 0 was rejected, because an intended retirement would then silently do nothing.
- **Test:** `repeated_retirement_keeps_an_attribute_that_was_announced_again`
- **Cost:** Retiring a name for the second time takes two commands.
