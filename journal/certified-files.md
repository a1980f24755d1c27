# Certified files, studies and summaries

## The problem

A saved answer needs a row proof from each owner: about 40 kB each, or 160 MB at 4,000 owners, and 720 times that for a study. Certifiers
attest whole periods instead. The analyst needs a file that ties one answer to those attestations, and a reviewer needs one without any
owner's cells.

## Decisions

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Which owners does a block hold? | The set in its digest, which certifiers rebuild | The entry's indexes. They need the routes at each round's checkpoint, and a study has hundreds of rounds |
| How do entries and attestations share a history? | One later checkpoint, with a consistency proof for every earlier tree | A signed checkpoint for each entry, as in a live answer. That repeats the key set, and still needs the links |
| Row proofs in the file? | None | Keeping those of the 5% rule would retain a large owner that goes offline, but adds a second kind of evidence to every rule |
| Who finalizes? | The author, who signs again | Anyone. A holder could then drop attestations, and with them owners |
| The format of a study | The same file, with several groups | A file for each 64 statements repeats two states of 0.8 MB |
| The keys of a summary | The catalog at a checkpoint, in an owner's scope | The steward's enrollments alone. They never expire, so three revoked keys could sign for any date |

An attestation says nothing about a scan that certificates do not cover, so both verifiers decide coverage themselves. Without that, a
patient count would be Certified by attestations of the owner's other results.

A coordinator can omit attestations, which would exclude an honest owner. So the last request before an exclusion goes to every coordinator.

## Measurements

One run with the development profile, on a 32-core machine whose load was 200 to 500 from other work: 4,000 owners of 300 to 600 rows, 1.5% offline,
10 appends a second, 8 coordinators, 5 certifiers and a period of 120 s. Such small owners have few cells, so the study's size is a lower bound.

| File | Size | Ready after | `vfq verify` |
| --- | --- | --- | --- |
| One histogram, pending | 0.84 MB | At once | |
| The same, Certified for 3,980 owners | 1.13 MB | 296 s | 0.10 to 0.18 s |
| 720 statements at a pin, all 4,000 owners | 35 MB | 577 s | 3.1 s |
| Its summary | 0.24 MB | 8.4 s more | 0.03 s |

## What failed

- The first study ran its groups in sequence. A query at a pin waits for every owner, and outages last up to 100 s, so twelve groups could wait
  twelve times. They now run concurrently.
- The statements still took 377 s of the 577. Every group had a median, and each refinement waits for all owners again. Refining with the owners
  that are online would leave one or two waits. That is not built.
- A certifier first verified any upload of up to 512 MiB. But one block can serve 64 statements in each of 64 groups, so a few megabytes
  could need tens of gigabytes. It now counts the groups of all scans.
