//! Parses one `SELECT` statement and resolves it against the schema.

mod aggregate;
mod call;
mod clauses;
mod condition;
mod date;
mod description;
mod error;
mod formula;
mod group_expression;
mod heading;
mod literal;
mod outer_scope;
mod outer_select;
mod owner_filter;
mod parameters;
mod patients;
mod pattern;
mod postgres;
mod scalar;
mod script;
mod select;
mod spelling;
mod suggestion;
mod term;
mod tokens;
mod value_test;

use sqlparser::ast::Statement;
use sqlparser::dialect::DuckDbDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};
use vfq_core::schema::Attribute;
use vfq_plan::query::Query;
use vfq_plan::table::CellType;

use self::description::ParameterTypes;
pub use self::description::{ParameterType, PlaceholderComparison, StatementTypes, TextComparison};
pub use self::error::SqlError;
use self::error::{Diagnostic, Translation};
pub use self::literal::has_abbreviated_year;
pub use self::parameters::{BoundSql, Parameter, Template};
use self::scalar::Scope;
pub use self::script::{split_script, split_statements};
pub use self::spelling::LiteralRules;
pub use self::tokens::{MAX_LITERALS, MAX_SQL_BYTES};
use self::tokens::{estimate_stack_bytes, tokenize_statement};

/// The deepest nesting of parentheses and prefix operators.
const MAX_NESTING_DEPTH: usize = 200;
/// More fractional digits than any attribute has.
const FRACTIONAL_OPERAND_SCALE: u8 = 10;

/// The database whose meaning a statement has. A saved answer has the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Dialect {
    /// Quotients and averages are doubles, and a cast to `NUMERIC` keeps 3 of their digits.
    #[default]
    DuckDb,
    /// A statement has PostgreSQL's result, or is refused. `docs/proxy.md` has the exceptions.
    PostgreSql {
        /// See [`Query::min_cell_count`].
        min_cell_count: u64,
    },
}

impl Dialect {
    /// Translates `sql` to a query on `schema`.
    pub fn parse_query(self, sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
        let query = translate_sql(sql, Scope { dialect: self, ..Scope::new(schema) })?;
        Ok(match self {
            Self::DuckDb => query,
            Self::PostgreSql { min_cell_count } => Query { min_cell_count, ..query },
        })
    }
}

/// [`Dialect::parse_query`] with the default dialect.
pub fn parse_query(sql: &str, schema: &[Attribute]) -> Result<Query, SqlError> {
    Dialect::default().parse_query(sql, schema)
}

/// Like [`parse_query`], but accepts the ambiguous syntax and literals that it rejects, with the
/// meanings in `docs/legacy-formats.md`. Only `vfq-legacy` calls this.
pub fn parse_legacy_query(
    sql: &str,
    schema: &[Attribute],
    literal_rules: LiteralRules,
) -> Result<Query, SqlError> {
    translate_sql(sql, Scope { literal_rules, is_legacy: true, ..Scope::new(schema) })
}

/// Returns the types of the outputs and placeholders of `sql` in [`Dialect::PostgreSql`]. It may
/// still be invalid once bound.
pub fn describe_query(sql: &str, schema: &[Attribute]) -> Result<StatementTypes, SqlError> {
    let describe = |operand_scale| {
        let types = ParameterTypes::new(operand_scale);
        let names = Scope {
            parameter_types: Some(&types),
            dialect: Dialect::PostgreSql { min_cell_count: 0 },
            ..Scope::new(schema)
        };
        let columns = translate_sql(sql, names)?.list_columns(schema);
        let has_scaling = types.has_variable_scale.get();
        let (uncast_names, comparisons) = (types.uncast_names.take(), types.comparisons.take());
        let text_comparisons = types.text_comparisons.take();
        let operand_names = types.operand_names.take();
        let parameter_types = types.into_map();
        let has_variable_scale = has_scaling && !parameter_types.is_empty();
        Ok(StatementTypes {
            columns,
            parameter_types,
            has_variable_scale,
            uncast_names,
            operand_names,
            comparisons,
            text_comparisons,
        })
    };
    let description = describe(0)?;
    if description.parameter_types.is_empty() {
        return Ok(description);
    }
    let mut pairs = description.columns.iter().zip(describe(FRACTIONAL_OPERAND_SCALE)?.columns);
    let is_same_type = |left, right| match (left, right) {
        (CellType::Decimal { .. }, CellType::Decimal { .. }) if description.has_variable_scale => {
            true
        }
        _ => left == right,
    };
    if let Some((column, _)) =
        pairs.find(|(left, right)| !is_same_type(left.cell_type, right.cell_type))
    {
        let message = format!(
            "the type of the output {:.80} depends on a parameter's value: cast the parameter, as \
             in $1::DOUBLE PRECISION",
            column.name
        );
        return Err(SqlError { message, span: None });
    }
    Ok(description)
}

fn translate_sql(sql: &str, names: Scope) -> Result<Query, SqlError> {
    let result = tokenize_statement(sql, names.is_legacy).and_then(|tokens| {
        let stack_bytes = estimate_stack_bytes(&tokens);
        stacker::maybe_grow(stack_bytes, stack_bytes, || translate_tokens(tokens, names))
    });
    result.map_err(|diagnostic| diagnostic.into_error(sql))
}

fn translate_tokens(mut tokens: Vec<TokenWithSpan>, names: Scope) -> Translation<Query> {
    // `sqlparser` reads `f(name = value)` as a named argument, and `==` always as a comparison.
    for index in 2..tokens.len() {
        let is_argument_start = match &tokens[index - 2].token {
            Token::Word(word) => word.keyword == Keyword::DISTINCT,
            other => matches!(other, Token::LParen | Token::Comma),
        };
        if is_argument_start && tokens[index].token == Token::Eq {
            tokens[index].token = Token::DoubleEq;
        }
    }
    let mut parser = Parser::new(&DuckDbDialect {})
        .with_recursion_limit(MAX_NESTING_DEPTH)
        .with_tokens_with_locations(tokens);
    let statements = parser.parse_statements()?;
    // `sqlparser` stops without an error at an `END` after a statement.
    let next = parser.peek_token();
    if next.token != Token::EOF && !names.is_legacy {
        let message = format!("expected the end of the statement, found {next}");
        return Err(Diagnostic::with_span(next.span, message));
    }
    match statements.as_slice() {
        [Statement::Query(query)] => {
            outer_select::translate_statement(query, &parser.into_tokens(), names)
        }
        [statement] => Err(Diagnostic::unsupported(statement, "SELECT")),
        statements => {
            Err(Diagnostic::new(format!("expected one statement, found {}", statements.len())))
        }
    }
}
