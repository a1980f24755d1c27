//! Shows that each check fails on a history that violates it, and only on such a history.

use std::sync::Arc;

use serde_json::json;
use vfq_core::attestation::Attestation;
use vfq_core::base_schema::AGE;
use vfq_core::entry::{Action, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::round::{Lane, LaneId, Round};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::state::RootState;
use vfq_owner::Publication;
use vfq_registry::NodeRole;
use vfq_replica::testing::{TestRegistry, build_genesis, derive_key};
use vfq_rows::RowSource;

use super::promises::describe_root;
use super::*;
use crate::chaos::history::{
    CheckpointRecord, CoverageRecord, ExcludedOwner, IncludedOwner, ProcessName, QueryOutcome,
    QueryRequest,
};
use crate::data::{Dataset, DatasetConfig};
use crate::dishonest_owner::OwnerBehavior;
use crate::false_rows::{FALSE_CODE, FalseRows};
use crate::hooks::{Change, OwnerWrite};

const APPEND_ROW_COUNT: u64 = 100;
const COUNT_SQL: &str = "SELECT COUNT(*) FROM records";
/// The process that receives every write.
const SENDER: &str = "data/owners-0";

/// Builds a history in which each operation takes 100 ms.
struct HistoryBuilder {
    registry: TestRegistry,
    events: Vec<Event>,
    time_ms: u64,
    /// The statement of the next queries.
    sql: String,
}

impl HistoryBuilder {
    /// Starts with one append by each owner, and one query.
    fn new(owner_count: u32) -> Self {
        Self::from_registry(TestRegistry::new(owner_count))
    }

    fn from_registry(registry: TestRegistry) -> Self {
        let (owner_count, sql) = (registry.state().owners().len() as u32, COUNT_SQL.into());
        let mut builder = Self { registry, events: Vec::new(), time_ms: 1, sql };
        (0..owner_count).for_each(|owner_index| builder.append_rows(owner_index));
        builder.add_answer(|_| {});
        builder
    }

    fn advance_time(&mut self, duration_ms: u64) -> Range<u64> {
        self.time_ms += duration_ms + 1;
        self.time_ms - duration_ms..self.time_ms
    }

    fn send_write(&mut self, owner: OwnerId, rows: Range<u64>) -> OwnerWrite {
        let write = OwnerWrite {
            owner,
            sent_at_ms: self.advance_time(100).start,
            change: Change::AppendRows(rows),
        };
        self.events.push(Event::WriteSent { process: name_process(SENDER), write: write.clone() });
        write
    }

    fn append_rows(&mut self, owner_index: u32) {
        let (owner, state) = (OwnerId(owner_index), self.registry.state());
        let first_row = state.get_owner(owner).unwrap().row_count();
        let rows = first_row..first_row + APPEND_ROW_COUNT;
        let (root, proof) = self.registry.build_root(owner, rows.end);
        let signed = self.registry.sign_usable_root(root, proof, &derive_key("owner", owner_index));
        let receipt = self.registry.submit(&signed).unwrap();
        let Write::UpdateRoot(update) = signed else { unreachable!() };
        let write = self.send_write(owner, rows);
        let result = Ok(Box::new(Publication { update: *update, receipt }));
        self.events.push(Event::WriteReturned {
            time_ms: self.time_ms,
            process: name_process(SENDER),
            write,
            result,
        });
    }

    /// Returns the right answer to a count at the latest checkpoint.
    fn build_answer(&self) -> AnswerRecord {
        let (state, body) = (self.registry.state(), &self.registry.sealed().checkpoint.signed.body);
        let roots = state.owners().filter_map(|record| describe_root(state, record));
        AnswerRecord {
            rows: vec![vec![json!(state.owners().map(OwnerRecord::row_count).sum::<u64>())]],
            checkpoint: CheckpointRecord { size: body.size, root: body.format_root() },
            coverage: CoverageRecord { owners: 1.0, rows: 1.0 },
            included: roots.map(|root| IncludedOwner { proved: true, ..root }).collect(),
            partly_proved: Vec::new(),
            excluded: Vec::new(),
        }
    }

    fn add_answer(&mut self, alter: impl FnOnce(&mut AnswerRecord)) {
        let mut answer = self.build_answer();
        alter(&mut answer);
        self.add_query(0.5, 100, QueryOutcome::Answered(answer));
    }

    fn add_query(&mut self, min_coverage: f64, duration_ms: u64, outcome: QueryOutcome) {
        let sql = self.sql.clone();
        let request = QueryRequest { sql, min_coverage };
        let period_ms = self.advance_time(duration_ms);
        self.events.push(Event::Query(Box::new(QueryRecord {
            session: "a".into(),
            period_ms,
            request,
            outcome,
        })));
    }

    /// Makes owner 0 dishonest for the next 60 s.
    fn add_behavior(&mut self, behavior: OwnerBehavior) {
        let (owner, period_ms) = (OwnerId(0), self.time_ms + 1..self.time_ms + 60_000);
        self.events.push(Event::DishonestOwner { period_ms, owner, behavior });
    }

    /// Adds an answer with `rows` that lists no row proof of owner 0.
    fn add_unproved_answer(&mut self, rows: serde_json::Value) {
        self.add_answer(|answer| {
            answer.rows = serde_json::from_value(rows).unwrap();
            answer.included[0].proved = false;
        });
    }

    /// Adds a fault that lasts 1 s, and so permits the next 10 s.
    fn add_fault(&mut self, impact: Impact) {
        let period_ms = self.advance_time(1_000);
        self.events.push(Event::Fault(FaultRecord {
            description: "test".into(),
            period_ms,
            impact,
        }));
    }

    /// Adds an expectation that starts now.
    fn add_expectation(&mut self, duration_ms: u64, expectation: Expectation) {
        let period_ms = self.time_ms + 1..self.time_ms + 1 + duration_ms;
        self.events.push(Event::Expectation { period_ms, expectation });
    }

    /// Adds a fault of owner 1, and expects its exclusion from `statements` for the next 1 s.
    fn expect_exclusion(&mut self, statements: Option<Vec<String>>) {
        let (session, owners) = ("a".into(), vec![OwnerId(1)]);
        self.add_fault(Impact::Owners(owners.clone()));
        self.add_expectation(1_000, Expectation::OwnersExcluded { session, owners, statements });
    }
}

fn create_dataset() -> Dataset {
    Dataset::new(DatasetConfig { min_rows: 1_000, max_rows: 1_000, ..Default::default() }).unwrap()
}

fn build_false_rows(false_count: u64) -> OwnerBehavior {
    let false_rows = FalseRows::new(&create_dataset().owner(OwnerId(0)), false_count);
    OwnerBehavior::FalsifyRows(false_rows.unwrap())
}

fn name_process(name: &str) -> ProcessName {
    ProcessName(name.into())
}

/// Correctly leaves owner 1 out of an answer over the initial rows.
fn exclude_owner(answer: &mut AnswerRecord) {
    let owner = answer.included.pop().unwrap();
    answer.excluded.push(ExcludedOwner {
        owner_id: owner.owner_id,
        reason: "offline".into(),
        row_count: owner.row_count,
    });
    answer.coverage = CoverageRecord { owners: 0.5, rows: 0.5 };
    answer.rows = vec![vec![json!(APPEND_ROW_COUNT)]];
}

/// Asserts that exactly the `expected` checks fail once `extend_history` has run.
#[track_caller]
fn assert_failed_checks(expected: &[Check], extend_history: impl FnOnce(&mut HistoryBuilder)) {
    let mut builder = HistoryBuilder::new(2);
    extend_history(&mut builder);
    builder.events.push(Event::Recording { period_ms: 0..builder.time_ms + 60_000 });
    let history = History { events: builder.events, log: builder.registry.leaves().to_vec() };
    let dataset = create_dataset();
    let get_owner_rows = |record: &OwnerRecord| {
        let (id, (kind, region)) = (record.id(), Default::default());
        Ok(OwnerRows {
            id,
            kind,
            region,
            source: Arc::new(dataset.owner(id)),
            row_count: record.row_count(),
        })
    };
    let trust = Trust::from_catalog(builder.registry.state().catalog());
    let report =
        run_checks(&history, &trust, DEFAULT_MAX_SCANNED_ROW_COUNT, &get_owner_rows).unwrap();
    assert_eq!(report.list_failed_checks(), expected, "{report}");
}

#[test]
fn accepts_a_correct_history_with_permitted_losses_of_service() {
    assert_failed_checks(&[], |history| {
        history.add_fault(Impact::Owners(vec![OwnerId(1)]));
        history.add_answer(exclude_owner);
        history.add_fault(Impact::Outage);
        history.add_query(1.0, 9_000, QueryOutcome::Unavailable("no checkpoint".into()));
        history.append_rows(0);
        history.add_answer(|_| {});
    });
}

#[test]
fn rejects_a_history_with_nothing_to_check() {
    let mut checks = <Check as strum::VariantArray>::VARIANTS.to_vec();
    // The network has no certifiers.
    checks.retain(|&check| check != Check::Certification);
    assert_failed_checks(&checks, |history| history.events.clear());
}

#[test]
fn detects_a_rolled_back_write() {
    assert_failed_checks(&[Check::Durability, Check::OneHistory], |history| {
        let backup = history.registry.clone();
        history.append_rows(0);
        history.registry = backup;
        history.append_rows(1);
    });
}

#[test]
fn detects_an_acknowledgment_that_proves_too_little() {
    let alterations: [fn(&mut OwnerWrite, &mut Publication); 3] = [
        |_, publication| publication.receipt.checkpoint.signatures.truncate(2),
        |write, _| write.change = Change::AppendRows(100..201),
        |write, _| write.change = Change::AnnounceAttribute("weight".into()),
    ];
    for alter in alterations {
        assert_failed_checks(&[Check::Durability], |history| {
            history.append_rows(0);
            let mut event = history.events.last().cloned().unwrap();
            if let Event::WriteReturned { write, result: Ok(publication), .. } = &mut event {
                alter(write, publication);
            }
            history.events.push(event);
        });
    }
}

#[test]
fn detects_a_fork_shown_to_an_analyst_or_served_by_a_node() {
    for is_shown_to_analyst in [true, false] {
        assert_failed_checks(&[Check::OneHistory], |history| {
            let mut fork = history.registry.clone();
            let forked = &fork.seal(vec![Hash::ZERO]).checkpoint.signed;
            history.registry.seal(Vec::new());
            if is_shown_to_analyst {
                history.add_answer(|answer| answer.checkpoint.root = forked.body.format_root());
            } else {
                history.events.push(Event::Checkpoint {
                    time_ms: 500,
                    node: "n".into(),
                    note: forked.to_note(),
                });
            }
        });
    }
}

#[test]
fn detects_a_write_acknowledged_without_a_majority() {
    assert_failed_checks(&[Check::OneHistory], |history| {
        history.add_expectation(1_000, Expectation::WritesRefused);
        history.append_rows(0);
    });
}

#[test]
fn detects_a_root_that_the_checkpoint_does_not_hold() {
    assert_failed_checks(&[Check::VerifiableAnswers], |history| {
        history.add_answer(|answer| answer.included[0].root.0[0] ^= 1);
    });
}

#[test]
fn detects_an_included_dishonest_owner() {
    for statements in [None, Some(vec![COUNT_SQL.into()])] {
        assert_failed_checks(&[Check::VerifiableAnswers], |history| {
            history.expect_exclusion(statements);
            history.add_answer(exclude_owner);
            history.add_answer(|_| {});
        });
    }
}

#[test]
fn checks_a_concurrent_query_for_exclusion_only_if_the_fault_affects_it() {
    let listed = Some(vec![COUNT_SQL.to_owned()]);
    for (statements, answered_count, expected) in [
        (listed.clone(), 200, &[][..]),
        (listed, 210, &[Check::Values]),
        (None, 200, &[Check::VerifiableAnswers]),
    ] {
        assert_failed_checks(expected, |history| {
            history.expect_exclusion(statements);
            history.add_answer(exclude_owner);
            history.sql = "SELECT COUNT(*) AS row_count FROM records".into();
            history.add_answer(|answer| answer.rows[0][0] = json!(answered_count));
        });
    }
}

#[test]
fn detects_an_expected_exclusion_that_no_query_tests() {
    assert_failed_checks(&[Check::VerifiableAnswers], |history| {
        history.expect_exclusion(Some(vec![format!("{COUNT_SQL} WHERE sex = 'F'")]));
        history.add_answer(exclude_owner);
    });
}

#[test]
fn detects_a_checkpoint_older_than_ten_seconds() {
    for (delay_ms, expected) in [(9_800, &[][..]), (10_000, &[Check::Freshness])] {
        assert_failed_checks(expected, |history| {
            history.advance_time(delay_ms);
            history.add_answer(|_| {});
        });
    }
}

#[test]
fn detects_a_session_that_goes_backwards() {
    assert_failed_checks(&[Check::Freshness], |history| {
        let earlier_answer = history.build_answer();
        history.append_rows(0);
        history.add_answer(|_| {});
        history.add_answer(|answer| *answer = earlier_answer);
    });
}

#[test]
fn detects_a_checkpoint_from_before_a_suspend() {
    assert_failed_checks(&[Check::Freshness], |history| {
        history.add_expectation(0, Expectation::CheckpointsExpired { session: "a".into() });
        history.add_answer(|_| {});
    });
}

#[test]
fn expects_the_rows_from_before_the_reset_of_an_owner_that_is_restoring() {
    const RESTORED_ROW_COUNT: u64 = 40;
    for (row_count, expected) in
        [(APPEND_ROW_COUNT, &[][..]), (RESTORED_ROW_COUNT, &[Check::Coverage])]
    {
        assert_failed_checks(expected, |history| {
            let (owner, mut answer) = (OwnerId(1), history.build_answer());
            let attribute = Attribute::new("weight", ValueType::Integer { min: 0, max: 500 });
            let registry = &mut history.registry;
            registry.announce_attribute(owner, attribute).unwrap();
            registry.submit_action(Action::ResetOwner(owner), &derive_key("steward", 0)).unwrap();
            let (mut root, proof) = registry.build_root(owner, RESTORED_ROW_COUNT);
            root.attribute_count -= 1;
            registry
                .submit(&registry.sign_usable_root(root, proof, &derive_key("owner", 1)))
                .unwrap();
            let root_state = &registry.state().get_owner(owner).unwrap().root_state;
            assert!(matches!(root_state, RootState::Restoring { .. }));
            exclude_owner(&mut answer);
            answer.excluded[0].row_count = row_count;
            answer.coverage.rows = APPEND_ROW_COUNT as f64 / (APPEND_ROW_COUNT + row_count) as f64;
            answer.checkpoint = history.build_answer().checkpoint;
            history.add_fault(Impact::Owners(vec![owner]));
            history.add_query(0.5, 100, QueryOutcome::Answered(answer));
        });
    }
}

#[test]
fn detects_misreported_coverage_and_wrong_refusals() {
    type BuildOutcome = fn(AnswerRecord) -> QueryOutcome;
    let outcomes: [(f64, BuildOutcome); 4] = [
        (0.5, |answer| QueryOutcome::Answered(AnswerRecord { excluded: Vec::new(), ..answer })),
        (0.5, |answer| {
            QueryOutcome::Answered(AnswerRecord {
                coverage: CoverageRecord { owners: 0.5, rows: 0.6 },
                ..answer
            })
        }),
        (0.6, QueryOutcome::Answered),
        (0.5, QueryOutcome::Refused),
    ];
    for (min_coverage, build_outcome) in outcomes {
        assert_failed_checks(&[Check::Coverage], |history| {
            history.add_fault(Impact::Outage);
            let mut answer = history.build_answer();
            exclude_owner(&mut answer);
            history.add_query(min_coverage, 100, build_outcome(answer));
        });
    }
}

#[test]
fn detects_a_wrong_count() {
    assert_failed_checks(&[Check::Values], |history| {
        history.add_answer(|answer| answer.rows[0][0] = json!(201))
    });
}

#[test]
fn detects_a_missing_row_proof_only_above_five_percent() {
    // Of 21 equal owners, each adds exactly 5% of the others' total.
    for (owner_count, expected) in [(21, &[][..]), (20, &[Check::RowProofs])] {
        assert_failed_checks(expected, |history| {
            *history = HistoryBuilder::new(owner_count);
            history.add_answer(|answer| answer.included[3].proved = false);
        });
    }
}

#[test]
fn accepts_only_an_injected_lie_that_is_unproved_and_within_the_rule() {
    for (false_count, answered_count, proved, duration_ms, expected) in [
        (25, 25, false, 100, &[][..]),
        (26, 26, false, 100, &[Check::RowProofs]),
        (26, 26, false, 6_000, &[Check::RowProofs]),
        (25, 25, true, 100, &[Check::Values]),
        (25, 24, false, 100, &[Check::Values]),
    ] {
        assert_failed_checks(expected, |history| {
            *history = HistoryBuilder::new(21);
            history.sql = format!("{COUNT_SQL} WHERE diagnosis_code = '{FALSE_CODE}'");
            let (owner, period_ms) = (OwnerId(0), history.time_ms + 1..history.time_ms + 2);
            let false_rows = FalseRows::new(&create_dataset().owner(owner), false_count).unwrap();
            let behavior = OwnerBehavior::FalsifyRows(false_rows);
            history.events.push(Event::DishonestOwner { period_ms, owner, behavior });
            let mut answer = history.build_answer();
            (answer.rows[0][0], answer.included[0].proved) = (json!(answered_count), proved);
            history.add_query(0.5, duration_ms, QueryOutcome::Answered(answer));
        });
    }
}

#[test]
fn accepts_a_missing_row_proof_only_of_a_slow_query_after_a_small_recent_append() {
    // With fewer than 18 owners, an append has over 5% of all rows.
    for (owner_count, appending_owner, delay_ms, duration_ms, expected) in [
        (20, 0, 0, 6_000, &[][..]),
        (20, 0, 9_000, 6_000, &[]),
        (20, 0, 11_000, 6_000, &[Check::RowProofs]),
        (20, 0, 0, 4_900, &[Check::RowProofs]),
        (18, 1, 0, 6_000, &[Check::RowProofs]),
        (17, 0, 0, 6_000, &[Check::RowProofs]),
    ] {
        assert_failed_checks(expected, |history| {
            *history = HistoryBuilder::new(owner_count);
            history.append_rows(appending_owner);
            history.add_answer(|_| {});
            history.advance_time(delay_ms);
            history.append_rows(2);
            let mut answer = history.build_answer();
            answer.included[0].proved = false;
            history.add_query(0.5, duration_ms, QueryOutcome::Answered(answer));
            history.append_rows(0);
        });
    }
}

#[test]
fn detects_a_small_lie_that_only_one_answer_at_a_checkpoint_counts() {
    for (second_count, is_same_checkpoint, expected) in
        [(25, true, &[][..]), (0, true, &[Check::Values]), (0, false, &[])]
    {
        assert_failed_checks(expected, |history| {
            *history = HistoryBuilder::new(21);
            history.sql = format!("{COUNT_SQL} WHERE diagnosis_code = '{FALSE_CODE}'");
            history.add_behavior(build_false_rows(25));
            history.add_unproved_answer(json!([[25]]));
            if !is_same_checkpoint {
                history.append_rows(1);
            }
            history.add_unproved_answer(json!([[second_count]]));
        });
    }
}

#[test]
fn detects_a_lie_of_rounds_in_an_answer_from_views() {
    let sql = "SELECT COUNT(*) FROM records WHERE age = 40";
    let count_records = |owner_index| {
        let (rows, mut count) = (create_dataset().owner(OwnerId(owner_index)), 0);
        rows.scan_rows(0..APPEND_ROW_COUNT, None, &mut |batch| {
            let ages = (0..batch.row_count).map(|index| batch.columns[&AGE].get_value(index));
            count += ages.filter(|age| *age == 40.into()).count();
        })
        .unwrap();
        count
    };
    let false_count = (0..21).chain([0]).map(count_records).sum::<usize>();
    for (is_lie_injected, expected) in [(true, &[][..]), (false, &[Check::Values])] {
        assert_failed_checks(expected, |history| {
            *history = HistoryBuilder::new(21);
            history.sql = sql.into();
            if is_lie_injected {
                history.add_behavior(OwnerBehavior::DoubleResults);
            }
            history.add_unproved_answer(json!([[false_count]]));
        });
    }
}

#[test]
fn detects_a_missing_row_proof_of_a_contribution_that_drops_a_row() {
    // Owners 0 and 1 form the dropped group of 200 records. Each has under 5% of the total count.
    for (clauses, rows, expected) in [
        ("HAVING COUNT(*) <= 100", json!([]), &[Check::RowProofs][..]),
        ("HAVING COUNT(*) > 200", json!([[1_900]]), &[]),
        ("HAVING COUNT(*) <> 200 ORDER BY 1 LIMIT 1", json!([[1_900]]), &[Check::RowProofs]),
        ("HAVING COUNT(*) <> 200 ORDER BY 1 DESC LIMIT 1", json!([[1_900]]), &[]),
        ("ORDER BY 1 DESC LIMIT 1", json!([[1_900]]), &[]),
        ("LIMIT 0", json!([]), &[]),
    ] {
        assert_failed_checks(expected, |history| {
            *history = HistoryBuilder::new(21);
            history.sql = format!("{COUNT_SQL} GROUP BY owner_id < 2 {clauses}");
            history.add_unproved_answer(rows);
        });
    }
}

#[test]
fn expects_exactly_the_owners_that_a_statement_selects() {
    for (is_listed, expected) in [(false, &[][..]), (true, &[Check::Coverage])] {
        assert_failed_checks(expected, |history| {
            history.sql = format!("{COUNT_SQL} WHERE owner_id = 0");
            history.add_answer(|answer| {
                answer.included.truncate(1 + usize::from(is_listed));
                answer.rows[0][0] = json!(APPEND_ROW_COUNT);
            });
        });
    }
}

#[test]
fn detects_every_unpermitted_loss_of_service() {
    let losses: [fn(&mut HistoryBuilder); 7] = [
        |history| {
            history.add_fault(Impact::Outage);
            history.advance_time(10_000);
            history.add_query(1.0, 100, QueryOutcome::Unavailable("no checkpoint".into()));
        },
        |history| {
            history.add_fault(Impact::Tolerated);
            history.add_query(1.0, 100, QueryOutcome::Unavailable("no checkpoint".into()));
        },
        |history| {
            history.add_fault(Impact::Outage);
            history.add_query(1.0, 10_001, QueryOutcome::Unavailable("no checkpoint".into()));
        },
        |history| {
            history.add_fault(Impact::Outage);
            history.add_query(1.0, 100, QueryOutcome::Failed("fork".into()));
        },
        |history| {
            history.add_fault(Impact::Owners(vec![OwnerId(0)]));
            history.add_answer(exclude_owner);
        },
        |history| drop(history.send_write(OwnerId(0), 100..200)),
        |history| {
            history.add_expectation(1_000, Expectation::OperatorRequested);
            let (time_ms, role) = (history.time_ms + 500, NodeRole::Recovering);
            history.events.push(Event::Role { time_ms, node: "n".into(), role });
        },
    ];
    for add_loss in losses {
        assert_failed_checks(&[Check::Liveness], add_loss);
    }
}

#[test]
fn permits_a_faulty_coordinator_only_where_faulty_owners_prevent_an_answer() {
    let cases = [
        (vec![OwnerId(1)], 0.6, &[][..]),
        (vec![OwnerId(1)], 0.5, &[Check::Liveness]),
        (vec![], 1.0, &[Check::Liveness]),
    ];
    for (faulty_owners, min_coverage, expected) in cases {
        assert_failed_checks(expected, |history| {
            history.add_fault(Impact::OneCoordinator);
            history.add_fault(Impact::Owners(faulty_owners));
            history.add_query(min_coverage, 100, QueryOutcome::Unavailable("timeout".into()));
        });
    }
}

#[test]
fn permits_an_unreturned_write_only_if_its_own_process_exits_before_the_deadline() {
    let build_exits: [fn(u64, ProcessName) -> Event; 2] = [
        |time_ms, process| Event::OwnersKilled { time_ms, process },
        |time_ms, process| Event::OwnersStarted { time_ms, process },
    ];
    for (process, delay_ms, expected) in [
        (SENDER, 0, &[][..]),
        (SENDER, 9_999, &[]),
        (SENDER, 10_000, &[Check::Liveness]),
        (SENDER, -1, &[Check::Liveness]),
        ("duplicate/data/owners-0", 100, &[Check::Liveness]),
    ] {
        for build_exit in build_exits {
            assert_failed_checks(expected, |history| {
                let write = history.send_write(OwnerId(0), 100..200);
                let time_ms = write.sent_at_ms.strict_add_signed(delay_ms);
                history.events.push(build_exit(time_ms, name_process(process)));
            });
        }
    }
}

#[test]
fn detects_a_write_that_is_late_refused_or_acknowledged_by_another_process() {
    for (delay_ms, returning_process, refusal) in [
        (10_000, SENDER, None),
        (0, SENDER, Some("disk full")),
        (0, "duplicate/data/owners-0", None),
    ] {
        assert_failed_checks(&[Check::Liveness], |history| {
            history.append_rows(0);
            if let Some(Event::WriteReturned { time_ms, process, result, .. }) =
                history.events.last_mut()
            {
                (*time_ms, *process) = (*time_ms + delay_ms, name_process(returning_process));
                *result = refusal.map_or(result.clone(), |message| Err(message.into()));
            }
        });
    }
}

#[test]
fn detects_an_attested_lie_and_a_healthy_owner_without_three_attestations() {
    let violation = &[Check::Certification][..];
    for (first_owner, certifiers, expected) in
        [(1, 4..7, &[][..]), (0, 4..7, violation), (1, 4..6, violation)]
    {
        assert_failed_checks(expected, |history| {
            let mut genesis = build_genesis(21);
            genesis.limits.period_ms = 1_000;
            *history = HistoryBuilder::from_registry(TestRegistry::from_genesis(genesis));
            (4..7).for_each(|id| history.registry.enroll_test_certifier(MemberId(id), false));
            history.sql = format!("{COUNT_SQL} WHERE diagnosis_code = '{FALSE_CODE}'");
            history.add_behavior(build_false_rows(1));
            history.add_unproved_answer(json!([[1]]));
            let registry = &mut history.registry;
            let period = registry.state().catalog().get_period();
            let lane = LaneId { round: registry.log_round(&Round::default()).0, lane: Lane::Fast };
            let blocks = registry.sign_blocks(lane, MemberId(2), (0..21).map(OwnerId), Hash::ZERO);
            registry.log_blocks(blocks).unwrap();
            registry.advance_clock(1_000);
            for id in certifiers {
                let template = TestRegistry::build_test_attestation(registry.log(), MemberId(id));
                let body = Attestation {
                    period,
                    owners: (first_owner..21).map(OwnerId).collect(),
                    ..template
                };
                let signed =
                    Signed::sign(body, registry.state().network(), &derive_key("certifier", id));
                registry.submit(&Write::Attest(signed.into())).unwrap();
            }
        });
    }
}
