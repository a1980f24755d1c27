# Following changes of the registry

## Problem

Each role found the registry's nodes in its own way: coordinators from checkpoints and the steward, certifiers only from checkpoints, and the
steward from the snapshot of a node with a known key. All needed a checkpoint or a known key, just when a recovery had neither. Testers found
three scenarios in which running servers waited for each other.

## Options

Only the chosen one was built. The others were rejected by these arguments.

| Option | Why, or why not |
| --- | --- |
| Any address answers with its key set, and the client verifies the steward's signature | Chosen. It is in `RegistryClient`, so no role can lack it, and it needs no known key |
| The steward tells certifiers, as it does coordinators | It misses a server that is down, and a power loss has no steward |
| Servers reload their configuration | Each operator must `join` before anything works |
| Nodes dial coordinators and certifiers | A second direction through each firewall |

A node can hold a set that is never logged, so an announced set only adds nodes. Only a checkpoint removes any.

Owners and analysts know no nodes. They follow epochs through `verify_extension`.

## What one test of every role found

`scenario_every_role_follows_every_change` runs five changes on one network, and certifies an answer after each. Its first run found that a power
loss right after a node's removal [stopped the registry](bugs/recovery-waits-for-replaced-server.md), which no earlier script had shown.

## What remains

A server that has missed the replacement of every address must `join`.
