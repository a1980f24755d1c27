# A cancelled patient proof aborted its owner

**Found by:** A model tester of the limits, at full size.

**Symptom:** An analyst's Ctrl-C or timeout ended an owner's process. Patient traffic at 100 queries a second ended 2 of 48 within a minute.

**Cause:** After a cancellation, the witness evaluated its filters on 0 rows, for which the bounds of the keys are inverted, and a slice
panicked. Release builds aborted at every panic.

**Fix:** A cancelled witness evaluates nothing. Release builds unwind, and `vfq-panic` fails only the request whose work has panicked: a
scan, a row proof, a certificate, a pin's index, a summary, the check of a certificate or of evidence, any other request to a server, and a
statement of the proxy. It logs the panic, and counts it in `vfq_request_panics_total`.

Every other panic still aborts. Unwinding alone would be worse than before, because Tokio drops a panicking task and leaves a server without
its publisher or its follower. So the hook aborts unless the thread is inside `catch_panic`, or belongs to a pool that only proves. One gap
remains: a certifier evaluates a summary of over 32,768 groups on threads that `vfq-plan` starts, and a panic there aborts.

**Tests:** `cancellation_at_each_check_interrupts_every_kind_of_proof` failed with that panic. `cancellation_stops_every_phase` now cancels a
certificate at every check, not at every twelfth. `only_an_uncaught_panic_ends_the_process`, `panic_in_a_scan_refuses_only_that_scan`,
`panic_in_a_handler_fails_only_its_request`.

**Cost:** Unwinding tables in the program.
