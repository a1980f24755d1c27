# Certificates at the owner, and their admission

## Problem

An owner that misses a period's deadline is excluded. So it must certify after a crash, and no analyst, coordinator or minority of certifiers
may give it more to prove than it can. The first design kept a journal on disk and retained each due period's segments.

## The owner stores nothing

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| What to prove | The listing that certifiers name | The owner's journal. A coordinator can invent lanes, and the owner cannot afford to check analysts' signatures |
| The journal | In memory, at most 128 MiB for an owner and 2 GiB for a process | Files. They would spare one download after a restart, but erasure would have to reach them, and thousands of simulated owners would write about 160 MB/s |
| Replaced segments | Sealed again from the rows, in a temporary directory. That costs at most what the merge has cost | Retention. An overdue owner can be asked days later, so it needs this path anyway |
| Different listings | Two proving slots: one for listings of three certifiers, and one with a timeout for the others | One queue, in which one certifier's huge listing blocks the honest one |
| A coordinator that hides due periods | A nonce in the status, and the two coordinators take turns | Trusting a signed status, which can be replayed |

Erasure looked safe, because it follows a compaction by two days. But a pin can hold erasable rows, and end right after a query. So an erasure waits
five periods after it is due, by which time the owner is attested or overdue.

## Admission

The leader and each owner apply one rule: an analyst may use four times the capacity that stays free. It needs no count of analysts, gives one alone
four fifths, and always leaves a newcomer a share. Both start again with each period, so a new leader grants up to one more period's capacity.

One clinic of 3 million rows, in CPU seconds. Single runs of `certificate_benchmark` at a load average of 25 to 700. Proving includes a fixed part
that grows with the columns read, and that only a pin is charged.

| Statements | Leader's charge | Owner's charge | Proving |
| --- | --- | --- | --- |
| 180,000 realistic ones | 190, of which 76 without the factor below | 54 | 36 to 47 |
| 18,000 of `vfq bench` | 27 | 34 | 27 to 35 |
| 2,000 sums, each for other ages | 60 | 89 | 21 |
| 5 lists of 20,000 amounts | 10 | 0.1 | 2.5 |
| 5,000 counts of 15 frequent codes, each for other ages | 1.4 | 22 | 6.0 |
| 3,500 counts of the population, each for other ages and dates | 390, computed from 98 without the factor below | 0.9 | 384 |

Three guesses were wrong:

- **Charging each scan its rows** gave 245 s for the realistic period, and would have refused 1,000 statements a second. The prover reads the rows
  once for all scans that differ only in dates, so the leader now charges that.
- **The leader's estimate suffices.** It does not know which codes are frequent, and charged a fifteenth of the rows in the fifth line. So the owner also
  counts the rows that its index reads, separately for each coordinator, since one can invent scans. It does not merge equal scans, so it overcharges repeated ones.
- **Counts of the population are nearly free.** They are, until about 2,700 sets of ages exceed the prover's memory. 10,000 of them were charged 1.6 s, and
  had not been proved after three minutes. Such scans now pay four times their rows, and each set of ages counts as 16 pieces. The prover also binds the age
  in a joint pass of its own, which merges dates. The gain of that alone was not measured.

The owner's budget is half of its cores. Certificates have the priority of row proofs, but no reserved cores: an unprivileged process cannot raise a
thread's priority again, and at normal priority they would delay rounds.

At 1,000 realistic statements a second, the leader charges 346 s of a period's 600.

## A running network

Four owners of 3 million rows with one thread each, five certifiers, the default period, and realistic statements at 300 a second without the proof rule.
Release build without LTO, single runs on one shared machine.

| | Without retractions | With the simulator's 3% |
| --- | --- | --- |
| Load average on 32 cores | 100 to 210 | 300 to 400 |
| Statements in the period | 179,165, all answered | About 100,000, of which a tenth failed for other reasons |
| From the period's first answer until it is Certified | 678 s | About 930 s, computed from the period's end |
| An owner's proof | 41 to 52 CPU s, 0.8 GiB more memory, 1.0 MB | 99 to 218 s of wall time, 1.4 to 8.3 MB |
| A certifier | 42 CPU s during the period, and 21 to 30 after it; 0.9 GiB | |
| A Certified file | 109 kB | 113 kB |

The second column was measured first. Owners timed their polls by the wall clock, whereas periods follow the registry's, and lost 100 s. The first column's
run aligned the two clocks, and owners now use the registry's. The sizes suggest the other cause: each retracting root starts a span with its own fixed cost,
and a new owner may log eight at once.
