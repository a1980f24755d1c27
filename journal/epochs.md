# Epochs

[Recovery from copies of the log](log-copies.md) has replaced the restoration that this entry describes.

## Problem

If a majority of nodes is lost while the survivor lags, the log rolls back. Following the runbook in that case enrolled a
revoked analyst again, blocked every later enrollment of an owner, and left coordinators and owners on the lost history.
The new key set could not even be logged until idle seals had grown the log to the size that the steward had seen.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who may abandon a history? | The steward, by a number in the key set, which every checkpoint carries | Inferring it from a majority of new keys: a session that missed three ordinary rotations sees the same, and `vfq registry recover` changes no key |
| How do revocations survive? | The registry serves only the steward until it has logged them again | Logging them soon afterwards, which leaves a window. Not closing the window after `vfq registry recover` is deliberate: that command usually loses nothing, and must work without the steward |
| Which statements are logged again? | The latest one, once for each lost sequence | Only one: a lost statement with a later sequence could then be replayed |
| How do servers follow? | They restart within their process | Resetting each cache, since much code assumes that sizes and versions only grow. Padding the log beyond its lost size, which nobody knows |
| Do analysts follow by themselves? | No: their trust file must name the epoch | Following the steward's signature, which would let the steward and a majority fork without any client noticing |
| Can the lost entries be salvaged? | No, but coordinators' states give the report | Restoring the registry from such a state: it lacks the entries, so no monitor could replay the log |

## What went wrong

- The first run left one coordinator behind. After a failed replay it should ask for a snapshot, but that flag was shared
  by all links, and the attempt on a dead node consumed it. Each link now has its own.
- A coordinator adopted any snapshot that was larger than its own, so it would have joined a rolled-back log once that
  had grown. It now asks for a consistency proof.
- Stored rows name attributes by identifier, and a rollback frees identifiers. An owner now stores the definitions, and
  announces each again when its identifier is next. If another attribute was faster, it stops and needs a reset.
