# Remote audits

## Problem

A sum tree does not prove that its builder added up real rows. The audit must find one moved count
among millions of cells, against an owner that sees every request and can stop answering. The auditor
is not trusted either, so no input may make an honest owner look guilty.

## Download everything, prove locally

The obvious design asks the owner for marginal totals and then for a narrow proof of the difference.
An owner that recognizes the second request does not answer it. So the auditor downloads whole views
and builds the narrow proof itself, from nodes stored by hash. That also hides which part of a view it
keeps as a baseline. It costs 5.9 MB for each owner of 1M rows.

One rule covers all fraud: the cells that certainly lie in a region cannot hold more than the cells
that possibly do, in the same or a later root. Equal marginals are that rule in both directions, and
a falling count is that rule on one view. The verifier for it is one short function.

## Challenges

| Design | Why it failed |
| --- | --- |
| Any scan | An analyst could demand a proof too large for the log, and so exclude an honest owner |
| A page of cells from a start key | Landed first. Its size is only bounded for one tree layout, and finding the false page copies the view into the log |
| Up to 16 keys (kept) | |

- An honest owner may decline a view. A proof of absence would let a dishonest one drop a view for each
  challenge and add it back. So the owner withdraws the view instead, visibly and until a reset.
- A tree has positions that are no valid text. Rows stored there count in range queries, but no key
  named them, so no challenge could open them. A key now selects everything up to the next valid key.
- Excluding only owners that keep publishing would spare one that stops. Silence now also excludes,
  after ten timeouts.

## Cost

`vfq audit --once` on 12 owners of 1M rows, with the default catalog of 41 views (820 pairs) and 5 root
updates a second. The machines were loaded, and the last row ran on another one than the first two.

| Version | CPU per owner | Peak memory |
| --- | --- | --- |
| Build every marginal in a hash map; 16 audits at a time | 11 s | 3.3 GB |
| Compare random linear fingerprints first, and build only marginals that differ | 4.0 to 4.7 s | 0.55 GB |
| Also: authenticate by root hash without building a group per cell, decode only text keys to find gaps, two audits at a time | 1.1 s | 0.17 GB |

The three changes of the last row were not measured separately.

The wrong guess was that a limit on bytes also limits CPU and memory. A cell is one or two bytes on the
wire and about 200 in a hash map. With whole views as baselines, a small network's auditor reached
10 GB and 4.6 cores. It now paces itself by its own CPU time, caps a baseline sample at 64 KB, and
compares a marginal of more than 100,000 groups in several passes.

The catalog then grew to 10 MB an owner, and an audit of 8 owners of 1M rows took 4.5 s of CPU for each. Most of
that went into decoding and hashing every cell's keys. Decoding each distinct key once for 2,048 cells, and
computing fingerprints column by column, gave 2.1 s. Of that, 42% is the fingerprints' one multiplication
and one hash for each cell and marginal, and 12% is locating cells in their leaves.

## Baselines

80 MB for 4,000 owners is 20 KB each. Divided equally among 41 views, that would not hold one path. So
the smallest views are kept whole, since each covers every row, and the rest goes to random subtrees.

The first sampler took the largest subtree that fitted, among those beside a random path. A test that
every cell can be sampled reached only 2,250 of 3,000: a subtree slightly above the limit always lost
to its sibling. The sampler now descends one random path until the subtree fits.

## What is still weak

At the default limits a continuous sweep of 4,000 owners of 1M rows takes about 11 hours (projected), which
is 40 GB at 1 MB/s. The node store is keyed by hash, so an audit could fetch only changed nodes, but only if
it kept those 40 GB between sweeps.
