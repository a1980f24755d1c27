//! Answers a most-frequent-code query in rounds, without downloading every code's count.
//!
//! The first round counts the rows of each prefix. Later rounds count the codes of the most
//! frequent prefixes, and of more prefixes each time, until the verifier finds the result proved.
//! The views are the planner's, whatever the rounds return.

use std::collections::BTreeSet;

use vfq_core::cardinality::estimate_key_count;
use vfq_core::level::Level;
use vfq_core::plan::Plan;
use vfq_core::query::Query;
use vfq_core::table::{Cell, ResultTable};
use vfq_core::value::Value;
use vfq_core::view::Dimension;
use vfq_sql::{Outcome, PlanOptions, plan_query};
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AnswerError, CodeRanking, PrefixBound, Statement, VerifiedAnswer};

use super::QueryOptions;
use super::planning::PlannedQuery;

/// Prefixes are counted only if that costs at most this fraction of counting all codes.
const MIN_SIZE_RATIO: u64 = 2;
/// Smaller proofs are not worth another round trip.
const MIN_OWNER_BYTES: u64 = 1_000;
/// An opened prefix costs its own path and has many codes. So prefixes pay only if at most this
/// share of them is opened at first. `journal/most-frequent-codes.md` has the figures.
const MAX_OPENED_SHARE: f64 = 0.05;
/// The number of prefixes to open at first for each ranked code, and the factor by which it grows.
const PREFIXES_PER_CODE: usize = 3;
/// The least number of prefixes to open.
const MIN_OPENED_PREFIXES: usize = 16;

/// The progress of one most-frequent-code query.
pub(super) struct CodeSearch {
    prefix_length: u8,
    prefix_plan: Plan,
    prefix_query: Query,
    /// The estimated size of the first round.
    prefix_bytes: u64,
    /// Every prefix, most frequent first, once the first round has ended.
    prefixes: Option<Vec<Value>>,
    opened_count: usize,
}

impl CodeSearch {
    /// Returns `None` unless `planned` is a single such query that prefixes make much smaller.
    pub fn new(planned: &PlannedQuery, options: &QueryOptions) -> Option<Self> {
        let [(_, query)] = &planned.statements[..] else { return None };
        let (ranking, state) = (CodeRanking::new(query)?, &planned.snapshot.state);
        let ranked_count = query.limit.filter(|&limit| limit > 0)?.checked_add(query.offset)?;
        let opened_count = usize::try_from(ranked_count)
            .ok()?
            .checked_mul(PREFIXES_PER_CODE)?
            .max(MIN_OPENED_PREFIXES);
        if planned.estimated_bytes < MIN_OWNER_BYTES * state.owners().len() as u64
            || mixes_owner_and_row_conditions(query)
        {
            return None;
        }
        let plan_options = PlanOptions {
            min_coverage: options.min_coverage,
            standing_only: true,
            accept_incomplete_views: false,
        };
        list_prefix_lengths(&ranking, opened_count, state).into_iter().rev().find_map(
            |prefix_length| {
                let prefix_query = ranking.build_prefix_query(prefix_length, &[]);
                let counts = plan_query(&prefix_query, state, &plan_options).ok()?;
                let Outcome::Ready(prefix_plan) = counts.outcome else { return None };
                let is_usable = counts.estimated_bytes * MIN_SIZE_RATIO <= planned.estimated_bytes
                    && is_held_by_all_owners(&prefix_plan, state);
                is_usable.then(|| Self {
                    prefix_length,
                    prefix_plan,
                    prefix_query,
                    prefix_bytes: counts.estimated_bytes,
                    prefixes: None,
                    opened_count,
                })
            },
        )
    }

    /// Turns `planned`, which counts every code, into the next round.
    pub fn plan_round(&self, planned: &mut PlannedQuery) {
        let (statement, query) = &mut planned.statements[0];
        let (prefix_length, plan) = (self.prefix_length, self.prefix_plan.clone());
        match &self.prefixes {
            None => {
                *statement = Statement::new(&statement.sql, plan);
                (*query, planned.estimated_bytes) = (self.prefix_query.clone(), self.prefix_bytes);
            }
            Some(prefixes)
                if self.opened_count * 2 <= prefixes.len()
                    && is_held_by_all_owners(&plan, &planned.snapshot.state) =>
            {
                let opened_prefixes = prefixes[..self.opened_count].to_vec();
                statement.prefix_bound = Some(PrefixBound { prefix_length, plan, opened_prefixes });
            }
            Some(_) => {}
        }
    }

    /// Records the `result` of a round, and returns whether the answer needs another round.
    pub fn continue_after(&mut self, result: &Result<VerifiedAnswer, AnswerError>) -> bool {
        match result {
            Ok(answer) if self.prefixes.is_none() => {
                self.prefixes = Some(list_prefixes(answer.table()))
            }
            Err(AnswerError::IncompleteRanking) => self.opened_count *= PREFIXES_PER_CODE,
            _ => return false,
        }
        true
    }
}

fn list_prefixes(table: &ResultTable) -> Vec<Value> {
    let prefixes = table.rows.iter().map(|row| match &row.cells[0] {
        Cell::Text(prefix) => Value::Text(prefix.clone()),
        _ => Value::Null,
    });
    prefixes.collect()
}

/// Returns the prefix lengths that views have, and at which opening `opened_count` prefixes pays.
fn list_prefix_lengths(
    ranking: &CodeRanking,
    opened_count: usize,
    state: &VerifiedState,
) -> BTreeSet<u8> {
    let (attribute, schema) = (ranking.attribute(), state.catalog().attributes());
    let count_prefixes =
        |length| estimate_key_count(Dimension::new(attribute, Level::Prefix(length)), schema);
    let views = state.catalog().views().iter();
    let dimensions = views.flat_map(|record| &record.view.definition.dimensions);
    let lengths = dimensions.filter_map(|dimension| match dimension.level {
        Level::Prefix(length) if dimension.attribute == attribute => Some(length),
        _ => None,
    });
    lengths
        .filter(|&length| opened_count as f64 <= count_prefixes(length) * MAX_OPENED_SHARE)
        .collect()
}

/// Returns whether using `plan` excludes no owner.
fn is_held_by_all_owners(plan: &Plan, state: &VerifiedState) -> bool {
    let owners = state.owners().filter(|owner| owner.active_root().is_some());
    let mut records = plan.views.iter().map(|&id| state.catalog().get_view(id));
    records.all(|record| {
        record.is_some_and(|record| owners.clone().all(|owner| owner.has_view(&record.view)))
    })
}

/// Returns whether a further condition on codes could change which owners `query` selects.
fn mixes_owner_and_row_conditions(query: &Query) -> bool {
    query.filter.conjuncts().iter().any(|condition| {
        let kinds = condition.columns().into_iter().map(|column| column.attribute().is_some());
        BTreeSet::from_iter(kinds).len() > 1
    })
}
