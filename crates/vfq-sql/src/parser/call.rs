//! The parts of a function call.

use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments,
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
        let reject_call = || {
            Diagnostic::unsupported(
                function,
                "a call without DISTINCT, a window or named arguments",
            )
        };
        match function {
            Function {
                name,
                uses_odbc_syntax: false,
                parameters: FunctionArguments::None,
                args:
                    FunctionArguments::List(FunctionArgumentList {
                        duplicate_treatment: None | Some(DuplicateTreatment::All),
                        args,
                        clauses,
                    }),
                within_group,
                filter,
                null_treatment: None,
                over: None,
            } if within_group.is_empty() && clauses.is_empty() => {
                let arguments = args.iter().map(|argument| match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Ok(Some(argument)),
                    FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => Ok(None),
                    _ => Err(reject_call()),
                });
                Ok(Self {
                    name: name.to_string().to_ascii_lowercase(),
                    arguments: arguments.collect::<Translation<_>>()?,
                    filter: filter.as_deref(),
                })
            }
            _ => Err(reject_call()),
        }
    }
}
