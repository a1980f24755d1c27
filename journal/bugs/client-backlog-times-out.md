# A saturated client queued queries until their timeouts

**Found by:** A model's reading of the benchmarks, reproduced by a model tester of histories.

**Symptom:** In `history/k5_saturation_times_out`, 1,966 of 2,000 queries took over 10 s. With 800 sessions in one process, 500
owners and 600 queries a second on five shared cores, 95% of the queries took over 10 s, and 6% were refused as overload.

**Cause:** The queues in front of a session's windows had no bound. Nothing limited the sessions of one process together, so a
saturated process verified thousands of answers at once, and each outlasted its checkpoint.

**Fix:** A process fetches for 32 queries for each core. One rule bounds the queue of that window and of each session's: if the
unfinished queries still grow 3 s after the first had to wait, it keeps only as many as it admitted in the last 3 s. A batch, or a
pool of threads, does not grow, so it waits as before.

The script then had 228 answers and 1,772 refusals, all within 10 s. In the larger run, 17 of 8,964 queries took over 10 s, and
the slowest 17 s instead of 105 s. The load average was 100 to 200 on 32 cores.

**Tests:** `excess_load_is_refused_in_time_and_the_capacity_is_used` fails without the rule.
`batch_with_a_sustainable_load_and_a_pool_of_clients_are_not_refused` checks its limit.

**Cost:** A second batch that started while a first was waiting looked like overload, until [a later fix](second-pool-is-refused.md).
