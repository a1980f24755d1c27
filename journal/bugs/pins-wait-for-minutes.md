# With eight busy pins, a query waited for over 50 s

- **Found by:** a model tester of the history.
- **Symptom:** exit code 5 with every owner `stalled`, although all were idle.
- **Cause:** each loaded pin had a turn of 30 s however many waited, so the last of N waited 15 (N - 2) s. Also, a round at a pin that no owner has loaded gets no entry. The leader took that for a backlog, and allowed all pins together one round a second, so a query could miss its turn.
- **Fix:** a turn is 20 s divided by the number of waiting pins, and from 2 to 10 s. A lane at a pin without an entry holds up no other, and leaves the window after 2 s.
- **Tests:** `lanes_at_pins_that_get_no_entry_hold_up_no_other`, `test_eight_pins_take_turns_within_the_timeout`.
- **Cost:** with over two busy pins, owners rebuild their indexes more often, at their lowest priority.
