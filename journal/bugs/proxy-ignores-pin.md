# The proxy ignored a pin named `default`, and prepared statements without the pin

**Found by:** A model tester of the clients.

**Symptom:** `SET vfq.pin = 'default'` gave current rows. At a pin, a prepared statement could not read an attribute that was retired since.

**Cause:** The parser of session statements dropped quotes before it looked for keywords. `Parse` described statements with the current schema.

**Fix:** A quoted word is a value, also in `DEALLOCATE "all"`. `Parse` and `Bind` use the schema of the connection's pin.

**Tests:** `parses_the_spellings_that_drivers_use`, `test_proxy_prepares_with_the_schema_of_a_pin_named_default`.

**Cost:** The first prepared statement at a pin waits for the pin's state.
