//! An in-memory network with the real registry rules and row prover.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_client::SavedAnswer;
use vfq_core::entry::{Action, OwnerEnrollment, Write};
use vfq_core::ids::{AttributeId, MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::predicate::Predicate;
use vfq_core::root::RowCommitment;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::schema::{Attribute, CodeSystem, Domain, ValueType};
use vfq_core::value::Value;
use vfq_plan::{BoundPlan, EvaluationError, Plan, bind_plan};
use vfq_replica::testing::{TestRegistry, TestRound, build_genesis, derive_key};
use vfq_row_proof::{
    BlindingKey, CommittedRows, EncodedSegment, Layout, ListKind, Lists, Objective,
    SegmentLocation, encode_segment,
};
use vfq_rows::{Column, RowBatch};
use vfq_sql::parse_query;
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, CommittedAnswer, CoveragePolicy, CoverageScope, ReportedReason,
    Statement,
};
use vfq_verify::build_root_context;
use vfq_verify::row_proof::RowProof;

pub const OWNER_COUNT: u32 = 18;
/// It has a sorted segment, of which row proofs omit chunks.
pub const LARGE_OWNER: OwnerId = OwnerId(0);
/// Its key has changed since it signed its root.
const ROTATED_OWNER: OwnerId = OwnerId(3);
/// Its contributions come from other rows than it has committed.
pub const DISHONEST_OWNER: OwnerId = OwnerId(5);
/// The owners below this announce attributes.
const HOLDER_COUNT: u32 = 8;
const OFFLINE_OWNER: OwnerId = OwnerId(12);
const SUSPENDED_OWNER: OwnerId = OwnerId(13);
const OVERDUE_OWNER: OwnerId = OwnerId(14);
const RESET_OWNER: OwnerId = OwnerId(15);
const REVOKED_OWNER: OwnerId = OwnerId(16);
const EMPTY_OWNER: OwnerId = OwnerId(17);

pub const POLICY: CoveragePolicy = CoveragePolicy { min_coverage: 0.0, scope: CoverageScope::All };

pub static NETWORK: LazyLock<Network> = LazyLock::new(Network::new);

#[derive(Clone)]
pub struct Network {
    pub registry: TestRegistry,
    pub owners: BTreeMap<OwnerId, Arc<Owner>>,
    pub false_rows: Option<FalseRows>,
}

/// What [`DISHONEST_OWNER`] reports in a round, whatever the scan's filter.
#[derive(Clone)]
pub struct FalseRows {
    pub rows: RowBatch,
    /// A scan that groups by fewer attributes gets no rows, so that the scans disagree.
    pub min_group_count: usize,
}

pub struct Owner {
    claimed_rows: RowBatch,
    layouts: Lists<Layout>,
    segments: Lists<Vec<EncodedSegment>>,
}

impl Network {
    pub fn new() -> Self {
        let (steward, mut genesis) = (derive_key("steward", 0), build_genesis(OWNER_COUNT));
        let mut coordinator = genesis.members[3].body.clone();
        coordinator.member = MemberId(4);
        coordinator.public_key = derive_key("coordinator", 2).public_key();
        genesis.members.push(Signed::sign(coordinator, genesis.network(), &steward));
        let mut registry = TestRegistry::from_genesis(genesis);
        for owner in (0..HOLDER_COUNT).map(OwnerId) {
            for (name, value_type) in [
                ("ward", ValueType::Category { values: None }),
                ("test_code", ValueType::Code { system: CodeSystem::Plain, max_length: 11 }),
                ("is_urgent", ValueType::Boolean),
            ] {
                registry.announce_attribute(owner, Attribute::new(name, value_type)).unwrap();
            }
        }
        let mut network = Self { registry, owners: BTreeMap::new(), false_rows: None };
        let owners = (0..EMPTY_OWNER.0).map(OwnerId);
        owners.for_each(|owner| network.publish_root(owner));

        network.enroll_again(REVOKED_OWNER, |enrollment| enrollment.is_revoked = true);
        network.enroll_again(ROTATED_OWNER, |enrollment| {
            enrollment.public_key = derive_key("rotated", 0).public_key();
        });
        let report = network.registry.build_fraud_report(SUSPENDED_OWNER);
        for action in [Action::ResetOwner(RESET_OWNER), report] {
            network.registry.submit_action(action, &steward).unwrap();
        }
        network.registry.advance_clock(120_000);
        network.registry.mark_overdue(OVERDUE_OWNER);
        network
    }

    pub fn schema(&self) -> &[Attribute] {
        self.registry.state().catalog().attributes()
    }

    pub fn plan_statement(&self, sql: &str) -> Statement {
        Statement::new(sql, Plan::OnDemand)
    }

    pub fn bind_statement(&self, Statement { sql, plan }: &Statement) -> BoundPlan {
        bind_plan(&parse_query(sql, self.schema()).unwrap(), plan, self.registry.state()).unwrap()
    }

    /// Returns the saved answer to `statements` from `owners`, which must be honest and selected.
    /// It reports all others as offline.
    pub fn collect_answer(&self, statements: Vec<Statement>, owners: &[u32]) -> SavedAnswer {
        let owners = Vec::from_iter(owners.iter().copied().map(OwnerId));
        let (statements, committed) = self.refine_plans(statements, &|id| owners.contains(&id));
        let row_proofs = committed.statements().iter().map(|statement| {
            let selected = statement.plan().selected_owners.iter().filter(|id| owners.contains(id));
            let included = selected.copied().filter(|&id| committed.get_exclusion(id).is_none());
            let groups = statement.group_owners(included).into_iter();
            let proofs = groups.flat_map(|(scans, owners)| {
                owners.into_iter().map(move |id| (id, self.prove_scans(id, &scans)))
            });
            proofs.collect()
        });
        let others = (0..OWNER_COUNT).map(OwnerId).filter(|id| !owners.contains(id));
        let roots =
            owners.iter().filter_map(|&id| self.registry.state().get_owner(id)?.root.as_ref());
        SavedAnswer {
            pin: committed.state().to_saved_pin(),
            author: derive_key("analyst", 0).public_key(),
            state: committed.state().with_roots(roots).unwrap().to_update(),
            policy: POLICY,
            min_cell_count: None,
            statements,
            exclusions: others.map(|id| (id, ReportedReason::Offline)).collect(),
            row_proofs: row_proofs.collect(),
        }
    }

    /// Returns the contributions of all owners but one to `statement`, without row proofs.
    pub fn collect_committed(&self, statement: Statement) -> CommittedAnswer {
        self.refine_plans(vec![statement], &|owner| owner != OFFLINE_OWNER).1
    }

    fn refine_plans(
        &self,
        mut statements: Vec<Statement>,
        is_online: &dyn Fn(OwnerId) -> bool,
    ) -> (Vec<Statement>, CommittedAnswer) {
        let committed = self.run_plans(&statements, is_online);
        if let Err(AnswerError::Evaluation { sql, error: EvaluationError::NeedsRefinement(plan) }) =
            committed.clone().finish()
        {
            statements.iter_mut().find(|statement| statement.sql == sql).unwrap().plan = plan;
            return self.refine_plans(statements, is_online);
        }
        (statements, committed)
    }

    /// Collects the contributions to the plans of `statements`, without refining them.
    pub fn run_plans(
        &self,
        statements: &[Statement],
        is_online: &dyn Fn(OwnerId) -> bool,
    ) -> CommittedAnswer {
        let plans = Vec::from_iter(statements.iter().map(|other| self.bind_statement(other)));
        let scans = plans.iter().flat_map(|plan| &plan.row_scans).map(|bound| &bound.scan);
        let mut round = TestRound::open(&self.registry, scans);
        let parse = |statement: &Statement| parse_query(&statement.sql, self.schema()).unwrap();
        let queries = statements.iter().map(|statement| (statement.clone(), parse(statement)));
        let mut verifier =
            AnswerVerifier::new(round.round.state(), POLICY, queries.collect()).unwrap();
        round.add_cells(&mut verifier, |scan, id| {
            is_online(id).then(|| self.encode_cells(id, scan))
        });
        verifier.into_committed()
    }

    /// Returns the answer to two statements from `owners`. Both select owners 0 and 3.
    pub fn collect_mixed_answer(&self, owners: &[u32]) -> SavedAnswer {
        let statements = [
            "SELECT sex, COUNT(*) FROM records WHERE owner_id IN (0, 3, 5, 12, 15) GROUP BY 1",
            "SELECT SUM(days_supply) FROM records WHERE diagnosis_code LIKE 'E11%' AND owner_id < 4",
        ];
        self.collect_answer(statements.map(|sql| self.plan_statement(sql)).into(), owners)
    }

    pub fn prove_scans(&self, owner: OwnerId, scans: &[RowScan]) -> RowProof {
        let (state, Owner { layouts, segments, .. }) =
            (self.registry.state(), &*self.owners[&owner]);
        let root = &state.get_owner(owner).unwrap().root.as_ref().unwrap().body;
        let context = build_root_context(state.network(), root).unwrap();
        let sources = segments.map(|list| Vec::from_iter(list.iter().map(|segment| segment as _)));
        let [rows, retractions] = ListKind::ALL
            .map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
        // Each form of the argument occurs in every answer that two owners prove.
        let objective = [Objective::Size, Objective::Time][owner.0 as usize % 2];
        let (lists, schema) = (Lists { rows, retractions }, self.schema());
        let proved =
            lists.prove_scans_with_limits(&context, schema, scans, objective, || false, drop);
        RowProof::new(scans, schema, proved.unwrap())
    }

    pub fn encode_cells(&self, owner: OwnerId, scan: &RowScan) -> Vec<u8> {
        let mut cells = Cells::new();
        match self.false_rows.as_ref().filter(|_| owner == DISHONEST_OWNER) {
            None => self.owners[&owner].claimed_rows.add_to_cells(scan, &mut cells),
            Some(FalseRows { rows, min_group_count }) if scan.groups.len() >= *min_group_count => {
                rows.add_to_cells(&RowScan { filter: Predicate::TRUE, ..scan.clone() }, &mut cells);
            }
            Some(_) => {}
        }
        CellCodec::new(scan, self.schema()).unwrap().encode_cells(&cells)
    }

    /// An owner with an even identifier has also appended some rows twice, and retracted the copies.
    pub fn publish_root(&mut self, owner: OwnerId) {
        let (state, schema) = (self.registry.state(), self.schema());
        let rows = generate_rows(schema, owner, 0);
        let claimed_rows = generate_rows(schema, owner, (owner == DISHONEST_OWNER).into());
        let (key, row_count) =
            (BlindingKey::derive(&[7; 32], state.network(), owner), rows.row_count as u64);
        let retracted_count = if owner.0.is_multiple_of(2) { 7 } else { 0 };
        let mut segments = Lists::<Vec<_>>::default();
        for (list, indexes) in [
            (ListKind::Rows, 0..row_count - 9),
            (ListKind::Rows, row_count - 9..row_count),
            (ListKind::Rows, 0..retracted_count),
            (ListKind::Retractions, 0..retracted_count),
        ] {
            if !indexes.is_empty() {
                let location = SegmentLocation { list, ..indexes.into() };
                segments[list].push(encode_segment(&key, schema, &rows, location).unwrap());
            }
        }
        let layouts = segments.map(|list| Layout {
            segments: list.iter().map(|segment| segment.summary.clone()).collect(),
        });
        let (mut root, proof) = self.registry.build_root(owner, row_count + retracted_count);
        let sizes = layouts
            .map(|layout| layout.segments.iter().map(|segment| segment.row_count as u32).collect());
        root.row_commitment = Some(RowCommitment {
            hash: layouts.compute_commitment(),
            segment_row_counts: sizes.rows,
        });
        (root.row_count, root.retraction_segment_row_counts) = (row_count, sizes.retractions);
        (root.counters.retracted_count, root.counters.page_count) =
            (retracted_count, layouts.count_pages());
        let write = self.registry.sign_usable_root(root, proof, &derive_key("owner", owner.0));
        self.registry.submit(&write).unwrap();
        self.owners.insert(owner, Arc::new(Owner { claimed_rows, layouts, segments }));
    }

    pub fn enroll_again(&mut self, owner: OwnerId, edit: fn(&mut OwnerEnrollment)) {
        let state = self.registry.state();
        let mut enrollment = state.get_owner(owner).unwrap().enrollment.body.clone();
        enrollment.sequence += 1;
        edit(&mut enrollment);
        let signed = Signed::sign(enrollment, state.network(), &derive_key("steward", 0));
        self.registry.submit(&Write::EnrollOwner(signed)).unwrap();
    }
}

/// The last 9 rows, which form a segment, have no value of an announced attribute.
pub fn generate_rows(schema: &[Attribute], owner: OwnerId, seed: u64) -> RowBatch {
    let mut random = ChaCha8Rng::seed_from_u64(100 * seed + u64::from(owner.0));
    let row_count = if owner == LARGE_OWNER { 17_000 } else { 30 + owner.index() * 370 % 900 };
    let attributes = schema.iter().take(if owner.0 < HOLDER_COUNT { schema.len() } else { 9 });
    let columns = (0..).map(AttributeId).zip(attributes).map(|(id, attribute)| {
        let domain = attribute.value_type.domain();
        let values = (0..row_count).map(|index| {
            let is_null = random.random_ratio(1, 8) || (id.0 >= 9 && index + 9 >= row_count);
            let mut choose_text = |texts: &[&str]| Value::from(*texts.choose(&mut random).unwrap());
            match (attribute.name.as_str(), &domain) {
                _ if is_null => Value::Null,
                ("ward", _) => {
                    choose_text(&["A", "intensive care", "intensive care 2", "Zürich ~"])
                }
                ("test_code", _) => {
                    choose_text(&["2345-7", "lab-0001", "lab-00012", "lab-0001234"])
                }
                ("drug_code", _) => {
                    choose_text(&["A10BA02", "A10BB01", "C09AA05", "N02", "N02BE01"])
                }
                ("diagnosis_code", _) => {
                    let category = ["E10", "E11", "I10", "J45", "Z99"].choose(&mut random).unwrap();
                    format!("{category}.{}", random.random_range(0..30))
                        .trim_end_matches(".0")
                        .into()
                }
                // Most rows of the large owner are in one period, so that its chunks have date bounds.
                ("service_date", _) if index > 3_000 => random.random_range(19_750..20_000).into(),
                ("service_date", _) => random.random_range(19_700..20_500).into(),
                ("dispense_amount", _) => {
                    (random.random_range(-50..900) << random.random_range(0..12)).into()
                }
                ("patient_id", _) => (random.random_range(1..60) << 40).into(),
                ("days_supply", _) => random.random_range(-3..40).into(),
                (_, Domain::Enumerated(texts)) => {
                    Value::Text(texts.choose(&mut random).unwrap().clone())
                }
                (_, &Domain::Integers { min, max }) => random.random_range(min..=max).into(),
                (name, _) => panic!("attribute {name} has no generator"),
            }
        });
        (id, Column::from_values(&attribute.value_type, values))
    });
    RowBatch { row_count, columns: columns.collect() }
}
