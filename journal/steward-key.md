# The steward's key

## The problem

One key signed all enrollments and key sets for the life of a network. Its loss ended revocations, and its theft was final. A trust
file names that key, and must keep verifying old and new answers.

## Where the rotations live

None of the rejected options was built.

| Option | Result |
| --- | --- |
| A write `RotateSteward`, with the chain in the settings, as [first specified](format-4.md) | Receipts, fork evidence, fraud proofs and the peer handshake verify a key set without a state, so each would need the chain as well |
| Sign all enrollments again at a rotation | 4,000 writes that are not atomic, and pinned states keep the old signatures |
| The chain in the key set | Chosen. A rotation is an `InstallKeySet`, and nodes already spread a key set that is not logged, which a recovery without the registry needs |

A network that never rotates pays nothing. Otherwise each checkpoint grows by about 105 bytes for a rotation, and by 200 to 265 for an
anchor with three recovery keys. A verifier skips the chain's signatures if its trust file has the same chain.

## How a thief could have won

| Attack | Rule |
| --- | --- |
| Rotate first, so that the recovery signs a stale position | An anchor binds only the number of earlier anchors |
| Keep rotating, since the log must retain the thief's keys to verify its enrollments | At most 32 rotations follow an anchor |
| Sign the sequence or the epoch 2^32 - 1, which nothing can exceed | Each anchor adds 1,000 to the limit of both. Ordering by (anchor, sequence) instead would have changed the index of `key_set_end_indexes` |
| With the first key, build a longer chain that has other recovery keys | Chains are not compared by length. A later one must contain the known anchors |
| With a replaced key, sign a key set of sequence 0 with its own nodes. End indexes do not help, because it chooses a small size | The new trust file lists every key that a node has had. Digests of the earlier key sets would be exact, but released networks have not kept them |
| Have an enrollment authenticated just before the rotation, and applied just after. Followers would then refuse the honest leader as a forger | After the first rotation, the admission rule verifies the signature again |
| As one dishonest node, offer `recover` an old snapshot followed by a new epoch | A node's log must continue the rotations of the longest copy |

An active thief can also stop the nodes, so the online recovery cannot be the guarantee. `--offline` is.

A fresh verifier cannot tell a back-dated enrollment from an old one, because only the registry's quorum vouches for a log index. A check of that
index would stop nobody who has the quorum. So it accepts any key of the chain, and sessions and monitors accept only keys that were current.
