# A lost announcement stops its owner if another takes the identifier (open)

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After `recover --accept-loss`, an intact owner publishes nothing until it is reset and repeats all loads. Answers list it as excluded.
- **Cause:** The registry numbers attributes in the order of their arrival, and stored columns name them by that number.
- **Not fixed:** The rows would have to be rewritten under another number. It is also part of the row log and of each key's value hash, so that needs a
  migration of all of `rows`, which was not built. The message now says to repeat deletions and opt-outs too.
- **Test:** `known_issue_owner_publishes_an_attribute_whose_identifier_was_taken`.
