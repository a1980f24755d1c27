# Shared row proofs

The fault tests need 12 proofs for each of 23 queries a second. One proof for an analyst's waiting queries costs 20 ms for one scan, 30 ms for four and 70 ms for eleven.
