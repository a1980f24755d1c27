//! The meaning of SQL, which is all that this verifier shares with the rest of vfq.
//!
//! The shared code decodes its own copy of the registry state, from bytes that are already verified.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Serialize, de::DeserializeOwned};
use vfq_core::plan::{BoundPlan, bind_plan};
pub use vfq_core::plan::{Evaluation, Plan};
use vfq_core::scan::GroupKey;
use vfq_core::state::RegistryState;
use vfq_core::sync::StateUpdate;
pub use vfq_core::table::ResultTable;

use crate::encoding::encode;
use crate::model::{Cells, RowScan, Totals, Value, ViewScan};

/// The totals of one scan, by partition of owners and by key.
pub type Groups = BTreeMap<(u32, Vec<Value>), Totals>;

pub struct Statement {
    pub sql: String,
    /// The owners that the conditions on owner columns select, ascending.
    pub selected_owners: Vec<usize>,
    pub attributes: Vec<usize>,
    pub scans: Vec<Scan>,
    plan: BoundPlan,
}

pub struct Scan {
    pub row_scan: RowScan,
    /// The equivalent scan of a view, or `None` if owners have answered in a round.
    pub view_scan: Option<ViewScan>,
    /// The partition of each owner that the scan applies to.
    pub targets: BTreeMap<usize, u32>,
    /// The verified cells of each owner that has contributed. It starts empty.
    pub contributions: BTreeMap<usize, Cells>,
}

/// Parses `statements` and derives their scans.
pub fn bind_statements(
    statements: &[(&str, Plan)],
    encoded_state: &[u8],
) -> Result<Vec<Statement>> {
    let update: StateUpdate = postcard::from_bytes(encoded_state)?;
    let state = RegistryState::apply_delta(None, &update.delta)?;
    let bind_statement = |(sql, plan): &(&str, Plan)| {
        let query = vfq_sql::parse_query(sql, state.catalog().attributes())?;
        let (plan, mut scans) = (bind_plan(&query, plan, &state)?, Vec::new());
        for (index, bound) in plan.row_scans.iter().enumerate() {
            let view_scan = convert_type(&plan.view_scans.get(index).map(|bound| &bound.scan))?;
            let (row_scan, targets) = convert_type(&(&bound.scan, &bound.targets))?;
            scans.push(Scan { row_scan, view_scan, targets, contributions: BTreeMap::new() });
        }
        let selected_owners = convert_type(&plan.selected_owners)?;
        let attributes = convert_type(&plan.required_attributes)?;
        Ok(Statement { sql: sql.to_string(), selected_owners, attributes, scans, plan })
    };
    statements.iter().map(bind_statement).collect()
}

impl Statement {
    /// Returns the scans that apply to `owner`.
    pub fn list_scans(&self, owner: usize) -> impl Iterator<Item = &Scan> {
        self.scans.iter().filter(move |scan| scan.targets.contains_key(&owner))
    }

    /// Computes the table from the `groups` of each scan, and which deciding cell each adds to.
    pub fn evaluate_groups(&self, groups: &[Groups]) -> Result<Evaluation> {
        let mut absolute_sums = BTreeMap::<_, u128>::new();
        for (scan_index, scan) in self.scans.iter().enumerate() {
            for (owner, cells) in &scan.contributions {
                for (key, totals) in cells {
                    for (index, (_, sum)) in totals.measures.iter().enumerate() {
                        let key = (scan_index, (scan.targets[owner], key), index);
                        *absolute_sums.entry(key).or_default() += sum.unsigned_abs();
                    }
                }
            }
        }
        let absolute_sums: BTreeMap<(usize, GroupKey, usize), u128> = convert_type(&absolute_sums)?;
        let groups = convert_type::<Vec<_>>(&groups)?;
        Ok(self
            .plan
            .evaluate(&groups, &|scan, key, index| absolute_sums[&(scan, key.clone(), index)])?)
    }
}

/// Converts between a shared type and the type of this crate that has the same encoding.
fn convert_type<T: DeserializeOwned>(value: &impl Serialize) -> Result<T> {
    Ok(postcard::from_bytes(&encode(value))?)
}
