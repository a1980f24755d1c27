# A study waited for results that nobody would attest

- **Found by:** a model tester of the fixes to studies.
- **Symptom:** after `steward waive-period`, or the enrollment of three more certifiers, a running study waited for its whole timeout and named healthy owners. A rerun succeeded only seven periods later. Also, a disclosure error did not name the statement.
- **Cause:** the client knew only expiry and replaced keys. It cannot see waivers, nor whether the registry counts an attestation by a certifier that is no longer the owner's.
- **Fix:** the reply with the attestations lists such owners from the registry's ledger, once a new result would not be waived too. The list has no proof, so it needs most of the coordinators that reply. Counting unselected certifiers at the client would have let one of them make every study discard its results. A declined batch is halved until one statement is left.
- **Tests:** `results_are_unattestable_after_a_waiver_or_a_change_of_their_certifiers`, `claim_of_an_unattestable_result_needs_most_replies`, `test_study_asks_again_for_the_results_of_a_waived_period`, `test_study_names_the_statement_that_an_owner_declines`.
- **Cost:** a node selects the certifiers of each attested or waived owner for each request. A disclosure error takes up to six more rounds. If one of only two coordinators omits the list, a study still waits for the expiry.
