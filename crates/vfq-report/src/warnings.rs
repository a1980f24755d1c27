//! Warnings about results that are correct, but probably not what the analyst meant.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::format_version::FormatVersion;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, CodeSystem, ValueType};
use vfq_core::value_set::ValueSet;
use vfq_plan::list_corrections;
use vfq_plan::query::{
    ColumnUse, Formula, HavingColumn, Operation, OuterColumn, Query, QueryColumn, ScalarFunction,
    Term,
};
use vfq_verify::VerifiedState;
use vfq_verify::answer::StatementSummary;

/// The most codes that one warning names.
const MAX_NAMED_CODES: usize = 20;
/// The length of an ATC substance, such as `A10BA02`, which has no subcodes.
const ATC_SUBSTANCE_LENGTH: usize = 7;

/// Returns the warnings that follow from the text of `statement`, which was answered at `state`.
pub(crate) fn list_warnings(statement: &StatementSummary, state: &VerifiedState) -> Vec<String> {
    let (query, plan) = (&statement.query, &statement.statement.plan);
    let mut warnings = list_code_warnings(query, state.state().catalog().attributes());
    // This release answers only in the current format, so an earlier release has shown this answer.
    if state.current_catalog().format_version() < FormatVersion::V5 {
        let corrections = list_corrections(query, plan, state.state()).into_iter();
        warnings
            .extend(corrections.map(|fault| format!("the release that saved this answer {fault}")));
    }
    warnings
}

/// Returns a warning for each attribute in which a condition of `query` treats a code differently
/// from its subcodes, as `= 'E11'` and `BETWEEN 'J09' AND 'J18'` do.
fn list_code_warnings(query: &Query, schema: &[Attribute]) -> Vec<String> {
    let mut codes = BTreeMap::<_, BTreeSet<String>>::new();
    let mut check_set = |column: QueryColumn, set: &ValueSet| {
        if let Some(attribute) = column
            .attribute()
            .filter(|_| column.as_derived().is_none())
            .map(|id| &schema[id.index()])
            && let ValueType::Code { system, max_length } = attribute.value_type
        {
            for code in list_split_codes(set, system, max_length.into()) {
                codes.entry(&attribute.name).or_default().insert(code.to_owned());
            }
        }
    };
    for filter in query.list_filters() {
        filter.visit_sets(&mut check_set);
    }
    for column_use in query.groups.iter().flat_map(|group| group.list_column_uses()) {
        if let ColumnUse::Test(column, set) = column_use {
            check_set(column, set);
        }
    }
    let mut conditions = vec![(0, &query.having)];
    conditions.extend(list_case_conditions(&query.formulas).map(|condition| (0, condition)));
    for (depth, outer) in (1..).zip(&query.outer_selects) {
        let filters = outer.columns.iter().filter_map(|column| match column {
            OuterColumn::Aggregate(aggregate) | OuterColumn::Window(aggregate, _) => {
                Some(&aggregate.filter)
            }
            OuterColumn::Input(_) => None,
        });
        let clauses = [&outer.filter, &outer.having].into_iter().chain(filters);
        let clauses = clauses.chain(list_case_conditions(&outer.formulas));
        conditions.extend(clauses.map(|condition| (depth, condition)));
    }
    for (depth, condition) in conditions {
        condition.visit_sets(&mut |column, set| {
            if let HavingColumn::Value(term) = column
                && let Some(Term::Key(index)) = query.find_origin(depth, term)
                && let Some(key) = query.groups[index].as_scalar()
                && key.function == ScalarFunction::IDENTITY
            {
                check_set(key.column, set);
            }
        });
    }
    codes.into_iter().map(|(name, codes)| describe_split_codes(name, &codes)).collect()
}

fn list_case_conditions(formulas: &[Formula]) -> impl Iterator<Item = &Predicate<HavingColumn>> {
    let branches = formulas.iter().flat_map(|formula| match &formula.operation {
        Operation::Case(branches) => &branches[..],
        _ => &[],
    });
    branches.map(|branch| &branch.0)
}

/// Iterates over the codes that are on one side of `set`, and all of whose subcodes on the other.
fn list_split_codes(
    set: &ValueSet,
    system: CodeSystem,
    max_length: usize,
) -> impl Iterator<Item = &str> {
    let get_text = |index: usize| set.boundaries().get(index)?.as_text();
    (0..set.boundaries().len()).filter_map(move |index| {
        // The boundary that ends in NUL lies between a code and its first subcode.
        let code = get_text(index)?.strip_suffix('\0')?;
        let has_subcodes = match system {
            CodeSystem::Plain => false,
            CodeSystem::Atc => code.len() < ATC_SUBSTANCE_LENGTH,
            // Only a list of codes could tell `J45.9`, which has subcodes, from `E11.9`.
            CodeSystem::Icd10 => true,
        };
        let names_subcode = get_text(index + 1).is_some_and(|next| next.starts_with(code));
        (has_subcodes && !names_subcode && (1..max_length).contains(&code.len())).then_some(code)
    })
}

fn describe_split_codes(attribute_name: &str, codes: &BTreeSet<String>) -> String {
    let mut names = Vec::from_iter(codes.iter().take(MAX_NAMED_CODES).cloned());
    let example = names[0].clone();
    if codes.len() > names.len() {
        names.push(format!("{} more codes", codes.len() - names.len()));
    }
    format!(
        "{attribute_name} is compared as text, so any subcodes of {} are not treated like the code \
         itself; LIKE '{example}%' selects a code with its subcodes",
        names.join(", ")
    )
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;

    use super::*;

    fn list_clause_warnings(clauses: &str) -> Vec<String> {
        let (sql, schema) = (format!("SELECT COUNT(*) {clauses}"), build_base_schema());
        list_code_warnings(&vfq_sql::parse_query(&sql, &schema).unwrap(), &schema)
    }

    #[test]
    fn warns_of_a_code_without_its_subcodes_in_every_clause() {
        for (clauses, expected) in [
            ("FROM records WHERE diagnosis_code = 'e11'", "E11"),
            ("FROM records WHERE diagnosis_code <> 'E11'", "E11"),
            ("FROM records WHERE diagnosis_code LIKE 'E11'", "E11"),
            ("FROM records WHERE diagnosis_code IN ('E10', 'E11', 'I48.91')", "E10, E11, I48.91"),
            ("FROM records WHERE diagnosis_code = 'E11.6'", "E11.6"),
            ("FROM records WHERE diagnosis_code BETWEEN 'J09' AND 'J18'", "J18"),
            ("FROM records WHERE diagnosis_code NOT BETWEEN 'E11.0' AND 'E11.6'", "E11.6"),
            ("FROM records WHERE age > 5 OR diagnosis_code > 'J18'", "J18"),
            ("FROM records WHERE drug_code = 'A10BA'", "A10BA"),
            ("FILTER (WHERE diagnosis_code = 'E11') FROM records", "E11"),
            ("FROM records GROUP BY CASE WHEN diagnosis_code <= 'J18' THEN 1 END", "J18"),
            ("FROM records GROUP BY diagnosis_code HAVING diagnosis_code = 'E11'", "E11"),
            (
                "FILTER (WHERE code = 'E11') FROM (SELECT diagnosis_code AS code FROM records GROUP BY 1)",
                "E11",
            ),
            (
                "FROM (SELECT diagnosis_code AS code FROM records GROUP BY 1) GROUP BY code <= 'J18'",
                "J18",
            ),
        ] {
            let warnings = list_clause_warnings(clauses);
            let is_named = |text: &String| text.contains(&format!("subcodes of {expected} are"));
            assert!(warnings.len() == 1 && is_named(&warnings[0]), "{clauses}: {warnings:?}");
        }
    }

    #[test]
    fn does_not_warn_of_prefixes_whole_codes_or_listed_subcodes() {
        for condition in [
            "diagnosis_code LIKE 'E11%'",
            "diagnosis_code >= 'J09' AND diagnosis_code < 'J19'",
            "LEFT(diagnosis_code, 3) BETWEEN 'J09' AND 'J18'",
            "LEFT(diagnosis_code, 3) = 'E11'",
            "diagnosis_code = 'E11.3211'",
            "diagnosis_code IN ('E11', 'E11.3211')",
            "diagnosis_code = 'E11' OR diagnosis_code LIKE 'E11.%'",
            "drug_code = 'A10BA02' AND sex = 'F'",
        ] {
            assert_eq!(
                list_clause_warnings(&format!("FROM records WHERE {condition}")),
                [""; 0],
                "{condition}"
            );
        }
    }
}
