# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Its figures
are those of its time. [Benchmarks](../docs/benchmarks.md) has the current ones.

| Area | Entries |
| --- | --- |
| Proofs | [Tree layout](tree-layout.md), [view map](view-map.md), [homomorphic commitments](homomorphic-commitments.md), [verification speed](verification-speed.md), [verifier review](verifier-review.md), [delta proofs](delta-proofs.md), [most-frequent codes](most-frequent-codes.md) |
| Row proofs | [Protocol](row-proofs.md), [review](row-proof-review.md), [commitments](row-commitments.md), [when to require one](proof-rule.md), [the cost of that rule](proof-rule-cost.md), [latency](proof-latency.md), [overlap](proof-overlap.md), [small proofs](small-proofs.md), [shared proofs](shared-proofs.md), [withheld proofs](withheld-proofs.md), [reference verifier](reference-verifier.md), [retractions](retraction-proofs.md), [their review](retraction-proof-review.md), [patients](patient-proofs.md), [certificates](certificates.md), [Certified files](certified-files.md), [certifiers](certifiers.md), [their review](certifiers-review.md), [certification under load](certification-under-load.md), [the cost of certificates](certificate-costs.md), [reports of overdue owners](overdue-reports.md), [the priority of certificates](certificate-priority.md), [retractions in one certificate](retractions-in-a-span.md), [predicted proofs](predicted-proofs.md) |
| Views | [Default catalog](catalog.md), [on-demand views](on-demand-views.md), [tree memory](tree-memory.md), [their removal](removing-views.md), [from the owner](owner-without-views.md), [old answers](legacy-formats.md) |
| The query path | [The client's machine](query-machine.md), [the coordinator's machine](lane-machine.md), [the owner's data plane](owner-data-plane.md), [entries and admission](round-admission.md), [checks and evidence](result-evidence.md), [root summaries](root-summaries.md), [a third coordinator](third-coordinator.md), [the simulation](query-path-simulation.md), [the review](query-path-review.md), [the roofline of one machine](one-machine-roofline.md), [full size](full-size.md), [where the time goes](where-the-time-goes.md), [pins](pins.md), [the progress of a study](study-progress.md), [overload and slow parties](slow-parties.md), [bytes of a slow lane](slow-lanes.md), [late owners](late-owners.md), [paused machines](noisy-machines.md), [the length of rounds](round-length.md), [the commit of an entry](commit-path.md), [deadlines of requests](request-deadlines.md), [large results](large-results.md), [the session file](session-file-cost.md), [the feed to certifiers](feed-bursts.md), [a cache of freed blocks](block-cache.md) |
| Statements and scans | [Row index](row-index.md), [cell encoding](cell-encoding.md), [order statistics](order-statistics.md), [outer `SELECT`s](outer-select.md), [patients in SQL](patient-sql.md), [masking](masking.md) |
| Earlier query paths | [Rounds](rounds.md), [their overload](overload-of-rounds.md), [owner's CPU](owner-cpu.md), [analyst's CPU](analyst-cpu.md), [fan-out](fan-out.md), [client retries](client-retry.md), [state sync](state-sync.md), [tail latency](tail-latency.md), [overload](overload.md) |
| Owners | [Storage](owner-storage.md), [reading files](ingest.md), [repeated rows](repeated-rows.md), [aggregation](aggregation.md), [restart](restart.md), [load modes](load-modes.md), [loads that change no row](rowless-loads.md), [misreads of whole files](file-patterns.md), [reading declared loads](declared-loads-reader.md), [retraction and erasure](retraction-in-the-owner.md), [certificates and their admission](certificates-at-the-owner.md), [lost loads](lost-loads.md), [opt-outs and spellings](opt-outs-and-spellings.md), [identities of inputs](input-identities.md), [wrong input that equals correct input](undecidable-input.md) |
| Registry | [Consensus](registry-consensus.md), [membership](registry-membership.md), [recovery](registry-recovery.md), [scale](registry-scale.md), [history](registry-history.md), [epochs](epochs.md), [copies of the log](log-copies.md), [a slow leader](slow-leader.md), [evidence in a recovery](recovery-evidence.md), [following changes](following-the-registry.md) |
| Operation and tools | [Audits](audit.md), [open gaps of the trust model](open-trust-gaps.md), [deployment](deployment.md), [the steward's key](steward-key.md), [analysts' interfaces](analyst-interfaces.md), [console](console.md), [the proxy and PostgreSQL](proxy-postgresql-semantics.md), [its catalogs](proxy-catalogs.md), [saving with offline owners](saving-with-offline-owners.md), [upgrade](upgrade.md) |
| Bugs | One file for each, in [`bugs/`](bugs): who found it, its cause, its fix, its test and its cost. [What they cost together](cost-of-fixes.md), [the tests of earlier bugs](earlier-tests.md) |
| Whole system | [Fault injection](fault-injection.md), [row proofs under faults](chaos-row-proofs.md), [crate layout](crate-layout.md), [network format 4](format-4.md), [promise check](promise-check.md), [baseline](baseline.md), [old against new](old-against-new.md), [peak load](peak-load.md), [benchmarks of 0.1.0](benchmarks-0.1.0.md), [rounds at peak load](rounds-at-peak.md), [their benchmarks](benchmarks-of-signed-rounds.md) |
