//! The parts of a function call.

use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, OrderByExpr, OrderBySort,
};

use super::error::{Diagnostic, Translation};

/// A call without `DISTINCT`, a window or named arguments.
pub(super) struct Call<'a> {
    /// The function's name in lower case.
    pub name: String,
    /// The arguments, with `None` for `*`.
    pub arguments: Vec<Option<&'a Expr>>,
    /// The condition of the `FILTER` clause.
    pub filter: Option<&'a Expr>,
}

impl<'a> Call<'a> {
    pub fn parse(function: &'a Function) -> Translation<Self> {
        match Self::parse_aggregate(function)? {
            _ if function.over.is_some() => Err(Diagnostic::misplaced_window(function)),
            (call, false) => Ok(call),
            (_, true) => {
                let expected = "DISTINCT only in COUNT(DISTINCT patient_id), once an owner has announced that key";
                Err(Diagnostic::unsupported(function, expected).outside_rows())
            }
        }
    }

    /// Ignores any window, and also returns whether the call has `DISTINCT`. It returns
    /// `PERCENTILE_CONT(q) WITHIN GROUP (ORDER BY x)` as `quantile_cont(x, q)`, and so for `_DISC`.
    pub fn parse_aggregate(function: &'a Function) -> Translation<(Self, bool)> {
        let reject_call = || Diagnostic::unsupported(function, "a call with plain arguments");
        let Function {
            name,
            uses_odbc_syntax: false,
            parameters: FunctionArguments::None,
            args:
                FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args, clauses }),
            within_group,
            filter,
            null_treatment: None,
            over: _,
        } = function
        else {
            return Err(reject_call());
        };
        let arguments = args.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(Some(argument)),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => Ok(None),
            _ => Err(reject_call()),
        });
        let mut call = Self {
            name: name.to_string().to_ascii_lowercase(),
            arguments: arguments.collect::<Translation<_>>()?,
            filter: filter.as_deref(),
        };
        match (call.name.strip_prefix("percentile_"), &within_group[..]) {
            _ if !clauses.is_empty() => return Err(reject_call()),
            (_, []) => {}
            (Some(kind), [OrderByExpr { expr, options, with_fill: None }])
                if matches!(options.sort, None | Some(OrderBySort::Asc)) =>
            {
                call.name = format!("quantile_{kind}");
                call.arguments.insert(0, Some(expr));
            }
            _ => {
                let expected = "WITHIN GROUP only on a percentile, with one ascending key";
                return Err(Diagnostic::unsupported(function, expected));
            }
        }
        Ok((call, *duplicate_treatment == Some(DuplicateTreatment::Distinct)))
    }
}
