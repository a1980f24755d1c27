//! Derives from `WHERE` the condition that selects owners.

use sqlparser::ast::Expr;
use vfq_core::predicate::Predicate;
use vfq_plan::query::{OwnerColumn, QueryColumn};

use super::condition::{ConditionScope, Test};
use super::error::Translation;
use super::scalar::Scope;

/// `WHERE`, with TRUE for every test that does not depend on an owner column.
struct OwnerScope<'a>(&'a Scope<'a>);

/// Returns the owners that `syntax` selects. `filter` is its translation.
pub(super) fn translate_owner_filter(
    syntax: &Expr,
    filter: &Predicate<QueryColumn>,
    names: &Scope,
) -> Translation<Predicate<OwnerColumn>> {
    // A condition that no row can satisfy has absorbed the conditions on owners beside it.
    if filter.is_false() {
        OwnerScope(names).translate_condition(syntax, true)
    } else {
        Ok(remove_attribute_tests(filter))
    }
}

impl ConditionScope for OwnerScope<'_> {
    type Column = OwnerColumn;

    fn names(&self) -> &Scope<'_> {
        self.0
    }

    fn translate_test(
        &self,
        subject: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<OwnerColumn>> {
        let filter = self.0.translate_test(subject, test, truth)?;
        Ok(if filter.is_false() { Predicate::TRUE } else { remove_attribute_tests(&filter) })
    }

    fn translate_subquery(&self, _: &Expr, _: bool) -> Translation<Predicate<OwnerColumn>> {
        Ok(Predicate::TRUE)
    }

    fn translate_constant(&self, _: bool) -> Predicate<OwnerColumn> {
        Predicate::TRUE
    }
}

/// Replaces each test of an attribute by TRUE. A predicate has no negation, so this only widens it.
pub(super) fn remove_attribute_tests(filter: &Predicate<QueryColumn>) -> Predicate<OwnerColumn> {
    let owner_filter = filter.substitute(&mut |column, set| {
        Some(match column {
            QueryColumn::Owner(column) => Predicate::In(column, set.clone()),
            QueryColumn::Attribute(_) => Predicate::TRUE,
        })
    });
    owner_filter.expect("every column has a replacement")
}
