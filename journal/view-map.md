# The path from a view to the owner root

## Problem

An owner signs one root but has 41 standing views, and more for attributes and on demand. Every proof has to connect
its tree to that root. A level of such a path costs 33 bytes, and a standard proof without one has about 420. The owner
must also be unable to commit two trees for one view.

## Options

Sizes are arithmetic for 41 views and 4,000 owners. Only the chosen option was built.

| Option | Path in each proof | Cost elsewhere |
| --- | --- | --- |
| Balanced Merkle tree over all views | 5.4 levels, 0.7 MB an answer | Grows with every attribute and on-demand view |
| The same, weighted toward the 19 standard views | About 4 levels, 0.5 MB | The registry has to assign codes |
| Every view hash in the signed root | None | A root grows without bound: 32 KB at 1,000 views |
| **16 slot hashes in the signed root, a search tree in each** | 0 to 2 levels for standard views, about 0.1 MB | 480 more bytes in each root |

A session downloads a root when it changes, an estimated 190 roots a query, but checks a path for each of 4,000 owners.
So a byte in the root costs a twentieth of a byte in a proof. Sixteen slots cost about 0.09 MB of state sync a query.
Doubling them would cost 0.1 MB more and save about as much, so 16 seemed near the optimum.
[A later measurement](verification-speed.md) raised it to 21.

## One position for each view

The registry could assign a bit path to each view. That path would have to stay fixed as views come and go, which needs
either a fixed depth or an allocator in the replicated state.

Instead each branch binds a boundary, and the verifier compares the view's identifier with it. The owner chooses the
shape, yet a search for one identifier reaches one leaf in any shape, even with boundaries out of order. It is the
argument that the aggregate trees use for keys, and it costs one byte a level.
`accepts_only_one_of_two_trees_committed_for_a_view` commits a view twice under six different boundaries.

Attribute views and on-demand views have slots of their own, so adding any number of them changes no standard proof.

## Left open

A slot's tree is balanced by count, with the older views on the shallower side. The 22 views of the shared slot therefore
have paths of 4 or 5 levels. That is small beside their proofs, except for a total over all rows, which is mostly path.

## The resulting assignment

Slots 17 to 20 are used only in format version 1.

| Slots | Views |
| --- | --- |
| 0 to 14 | The 19 most used standing views |
| 15, the *shared slot* | The other standing views |
| 16 | The views that announcements add |
| 17 | On-demand views, except those of code sets |
| 18 to 20 | The views of code sets |
