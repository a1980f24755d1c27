# The prover's node limit was blamed on owners

A model tester of answers found it with `answers/proof_node_limit_blames_owners`. The scans of one statement exceeded the prover's
65,536 nodes together, and the client excluded and challenged each owner that refused them. The client now checks such a refusal
against the same limits, and exits with 2. A first attempt checked only after the challenge, and the reproduction still failed.
`statement_above_the_node_limit_of_a_proof_neither_excludes_nor_challenges` failed on that attempt. Such a statement has no answer
if it needs a row proof.
