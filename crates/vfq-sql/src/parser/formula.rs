//! Resolves operators and functions on aggregates, and gives them the types that DuckDB does.

use sqlparser::ast::{
    BinaryOperator, CaseWhen, CastKind, DataType, ExactNumberInfo, Expr, Function, UnaryOperator,
};
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;
use vfq_plan::query::{Formula, HavingColumn, Operation, Operator, Term};
use vfq_plan::table::CellType;

use super::call::Call;
use super::condition::{ConditionScope, Test, is_condition};
use super::description::find_placeholder;
use super::error::{Diagnostic, Translation};
use super::group_expression::unify_types;
use super::literal::Literal;
use super::term::{GroupScope, build_constant};

pub(super) const TERM_FORMS: &str = "a GROUP BY expression, COUNT, SUM, AVG, MIN, MAX, MEDIAN, \
    QUANTILE_DISC, QUANTILE_CONT, STDDEV or VARIANCE, or +, -, *, /, CAST, ROUND, NULLIF, COALESCE or CASE on those";
/// The most digits of a decimal.
const MAX_PRECISION: u8 = 38;
/// The fractional digits of a double that is cast to `NUMERIC` in PostgreSQL's dialect.
const POSTGRES_NUMERIC_SCALE: u8 = 18;

impl GroupScope<'_> {
    pub fn resolve_literal(&self, syntax: &Expr, literal: &Literal) -> Translation<Term> {
        match *literal {
            Literal::Number(number) if syntax.to_string().contains(['e', 'E']) => {
                let [number, one] = [number, 1.into()].map(build_constant);
                // In PostgreSQL this is a `numeric`, like a quotient.
                let operation = match self.is_postgres() {
                    true => Operation::Arithmetic(Operator::Divide, number, one),
                    false => Operation::Cast(number, 0..=0),
                };
                self.add_formula(operation, CellType::Float)
            }
            Literal::Number(number) => Ok(build_constant(number)),
            _ => {
                let (value, cell_type) =
                    literal.to_value().expect("only a number can be too large");
                self.add_formula(Operation::Literal(value), cell_type)
            }
        }
    }

    /// Resolves `syntax`, which is neither a literal nor a key.
    pub fn resolve_formula(&self, syntax: &Expr) -> Translation<Term> {
        match syntax {
            _ if is_condition(syntax) => {
                let build_branch = |truth| {
                    let result = self.resolve_literal(syntax, &Literal::Boolean(truth))?;
                    Ok((self.translate_condition(syntax, truth)?, result))
                };
                self.add_case(syntax, [true, false].into_iter().map(build_branch))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                let resolve_result = |result| match self.names.describe_text_result(result) {
                    Some(text) => self.resolve_literal(result, &text),
                    None => self.resolve_term(result),
                };
                let branches = conditions.iter().map(|CaseWhen { condition, result }| {
                    Ok((
                        self.translate_when(operand.as_deref(), condition)?,
                        resolve_result(result)?,
                    ))
                });
                let otherwise =
                    else_result.iter().map(|result| Ok((Predicate::TRUE, resolve_result(result)?)));
                self.add_case(syntax, branches.chain(otherwise))
            }
            Expr::BinaryOp { left, op, right } => {
                let operator = match op {
                    BinaryOperator::Plus => Operator::Add,
                    BinaryOperator::Minus => Operator::Subtract,
                    BinaryOperator::Multiply => Operator::Multiply,
                    BinaryOperator::Divide if self.is_postgres() => Operator::CheckedDivide,
                    BinaryOperator::Divide => Operator::Divide,
                    _ => {
                        return Err(Diagnostic::at(
                            syntax,
                            format!("the operator {op} is not supported"),
                        ));
                    }
                };
                let resolve_right = if *op == BinaryOperator::Divide {
                    Self::resolve_divisor
                } else {
                    Self::resolve_number
                };
                let operands = [self.resolve_number(left)?, resolve_right(self, right)?];
                if operator == Operator::CheckedDivide {
                    self.check_division(syntax, operands)?;
                }
                self.add_arithmetic(syntax, operator, operands[0], operands[1])
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                self.add_negation(syntax, self.resolve_number(expr)?)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => self.resolve_cast(syntax, expr, data_type),
            Expr::Function(function) => self.resolve_call(syntax, function),
            _ => Err(Diagnostic::unsupported(syntax, TERM_FORMS)),
        }
    }

    fn resolve_call(&self, syntax: &Expr, function: &Function) -> Translation<Term> {
        if self.names.patients.is_some()
            && self.outer.is_none()
            && let Some(term) = self.resolve_relation_aggregate(function)?
        {
            return Ok(term);
        }
        let Call { name, arguments, filter } = Call::parse(function)?;
        match (name.as_str(), &arguments[..], filter) {
            ("round", [Some(number)], None) => self.resolve_round(number, None),
            ("round", [Some(number), digits @ Some(_)], None) => {
                self.resolve_round(number, *digits)
            }
            ("nullif", [Some(value), Some(other)], None) => {
                let condition = self.translate_when(Some(value), other)?.complement();
                self.add_case(syntax, [Ok((condition, self.resolve_term(value)?))])
            }
            ("coalesce", [_, ..], None) if arguments.iter().all(Option::is_some) => {
                let branches = arguments.iter().flatten().map(|argument| {
                    Ok((
                        self.translate_test(argument, Test::IsNull, false)?,
                        self.resolve_term(argument)?,
                    ))
                });
                self.add_case(syntax, branches)
            }
            _ => self.resolve_aggregate(function),
        }
    }

    fn resolve_round(&self, number: &Expr, digits: Option<&Expr>) -> Translation<Term> {
        let parse_digits = |syntax| match self.names.parse_argument(syntax, CellType::Integer)? {
            Some(Literal::Number(digits))
                if digits.scale() == 0 && digits.abs() <= MAX_PRECISION.into() =>
            {
                Ok(digits.mantissa() as i8)
            }
            _ => Err(Diagnostic::unsupported(
                syntax,
                &format!("a whole number within ±{MAX_PRECISION}"),
            )),
        };
        let has_placeholder = digits.and_then(find_placeholder).is_some();
        let operand = self.resolve_number(number)?;
        if digits.is_none()
            && self.is_postgres_double(operand)
            && !self.is_postgres_numeric(operand)
        {
            // This cast rounds ties to even.
            let whole = Operation::Cast(operand, i128::MIN..=i128::MAX);
            let whole = self.add_formula(whole, CellType::Integer)?;
            return self.add_formula(Operation::Cast(whole, 0..=0), CellType::Float);
        }
        let digits = digits.map_or(Ok(0), parse_digits)?;
        if let (Some(types), true) = (self.names.parameter_types, has_placeholder) {
            types.has_variable_scale.set(true);
        }
        let cell_type = match self.get_cell_type(operand) {
            CellType::Decimal { scale } => {
                CellType::Decimal { scale: scale.min(digits.max(0) as u8) }
            }
            other => other,
        };
        let build_operation = if self.is_postgres_double(operand) {
            Operation::RoundAsDecimal
        } else {
            Operation::Round
        };
        let result = self.add_formula(build_operation(operand, digits), cell_type)?;
        if self.has_single_type([operand]) { self.round_to_single(result) } else { Ok(result) }
    }

    pub fn round_to_single(&self, term: Term) -> Translation<Term> {
        self.add_formula(Operation::RoundToSingle(term), CellType::Float)
    }

    /// Returns whether an operator computes on `operands` in 32 bits. PostgreSQL does so only if
    /// both have that type.
    pub fn has_single_operands(&self, operands: [Term; 2]) -> bool {
        match self.is_postgres() {
            true => operands.into_iter().all(|operand| self.has_single_type([operand])),
            false => self.has_single_type(operands),
        }
    }

    /// Returns whether the common type of `terms` is a 32-bit float: one is, and none is a double.
    pub fn has_single_type(&self, terms: impl IntoIterator<Item = Term>) -> bool {
        let is_single = |term| {
            let (scope, origin) = self.find_origin(term);
            matches!(origin, Term::Formula(index) if matches!(scope.query.borrow().formulas[index].operation, Operation::RoundToSingle(_)))
        };
        let mut floats = terms
            .into_iter()
            .filter(|&term| self.get_cell_type(term) == CellType::Float)
            .peekable();
        floats.peek().is_some() && floats.all(is_single)
    }

    /// SQLAlchemy casts each divisor to `NUMERIC` by itself, which would round a double to 3 digits.
    fn resolve_divisor(&self, syntax: &Expr) -> Translation<Term> {
        let (mut inner, mut is_negated, mut cast_operand) = (syntax, false, None);
        loop {
            inner = match inner {
                Expr::Nested(expr) => expr,
                Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                    is_negated = !is_negated;
                    expr
                }
                Expr::Cast {
                    kind: CastKind::Cast | CastKind::DoubleColon,
                    expr,
                    data_type,
                    format: None,
                } if self.is_unconstrained_numeric(data_type) => {
                    cast_operand = Some((expr, is_negated));
                    expr
                }
                _ => break,
            };
        }
        let Some((operand, is_negated)) = cast_operand else { return self.resolve_number(syntax) };
        match self.resolve_number(operand)? {
            term if self.get_cell_type(term) != CellType::Float => self.resolve_number(syntax),
            term if is_negated => self.add_negation(syntax, term),
            term => Ok(term),
        }
    }

    /// Returns whether a cast to `data_type` keeps every digit of a decimal, as in PostgreSQL.
    fn is_unconstrained_numeric(&self, data_type: &DataType) -> bool {
        use DataType::{Decimal, Numeric};
        matches!(data_type, Decimal(ExactNumberInfo::None) | Numeric(ExactNumberInfo::None))
            && !self.names.is_legacy
    }

    fn resolve_cast(
        &self,
        syntax: &Expr,
        operand: &Expr,
        data_type: &DataType,
    ) -> Translation<Term> {
        if matches!(
            data_type,
            DataType::Float(ExactNumberInfo::None) | DataType::Real | DataType::Float4
        ) {
            let double = self.resolve_cast(syntax, operand, &DataType::DoublePrecision)?;
            // PostgreSQL's FLOAT has 64 bits, and DuckDB's 32.
            let is_double = self.is_postgres() && matches!(data_type, DataType::Float(_));
            return if is_double { Ok(double) } else { self.round_to_single(double) };
        }
        let (cell_type, max) = parse_number_type(data_type).ok_or_else(|| {
            Diagnostic::unsupported(
                syntax,
                "a cast to DOUBLE, FLOAT, DECIMAL(precision, scale), INTEGER or BIGINT",
            )
        })?;
        // The cast fixes the type of a placeholder, which a description needs.
        let is_placeholder =
            self.names.parameter_types.is_some_and(|types| types.record_value(syntax, cell_type));
        let operand = match Literal::parse(operand)? {
            _ if is_placeholder => build_constant(1.into()),
            Some(Literal::Number(number))
                if self.names.is_legacy || self.is_unconstrained_numeric(data_type) =>
            {
                build_constant(number)
            }
            Some(literal @ Literal::Number(_)) => self.resolve_literal(operand, &literal)?,
            _ => self.resolve_number(operand)?,
        };
        let is_unconstrained = self.is_unconstrained_numeric(data_type);
        let is_rounded_as_decimal = match cell_type {
            CellType::Integer => self.is_postgres_numeric(operand),
            _ => self.is_postgres_double(operand),
        };
        let operand = match cell_type.exact_scale().filter(|_| is_rounded_as_decimal) {
            Some(scale) => {
                let scale = if is_unconstrained { POSTGRES_NUMERIC_SCALE } else { scale };
                self.add_decimal_cast(operand, scale)?
            }
            None => operand,
        };
        if is_unconstrained {
            if let Some(types) = self.names.parameter_types {
                types.has_variable_scale.set(true);
            }
            if self.get_cell_type(operand).exact_scale() > cell_type.exact_scale() {
                return Ok(operand);
            }
        }
        let min = -max - i128::from(cell_type == CellType::Integer);
        self.add_formula(Operation::Cast(operand, min..=max), cell_type)
    }

    fn add_decimal_cast(&self, double: Term, scale: u8) -> Translation<Term> {
        self.add_formula(
            Operation::RoundAsDecimal(double, scale as i8),
            CellType::Decimal { scale },
        )
    }

    /// Returns the double of which `term` is a cast to `NUMERIC` in PostgreSQL's dialect.
    fn find_cast_double(&self, term: Term) -> Option<Term> {
        let Term::Formula(index) = term else { return None };
        match self.query.borrow().formulas[index] {
            Formula {
                operation: Operation::RoundAsDecimal(double, _),
                cell_type: CellType::Decimal { scale: POSTGRES_NUMERIC_SCALE },
            } => Some(double),
            _ => None,
        }
    }

    fn add_negation(&self, syntax: &Expr, operand: Term) -> Translation<Term> {
        let factor = Term::Constant { unscaled: -1, scale: 0 };
        let factor = match self.is_postgres() && self.has_single_type([operand]) {
            true => self.round_to_single(factor)?,
            false => factor,
        };
        self.add_arithmetic(syntax, Operator::Multiply, factor, operand)
    }

    pub fn add_arithmetic(
        &self,
        syntax: &Expr,
        operator: Operator,
        left: Term,
        right: Term,
    ) -> Translation<Term> {
        // An exact product would add the scales, and two such casts would leave two integer digits.
        if operator == Operator::Multiply
            && let doubles = [left, right].map(|operand| self.find_cast_double(operand))
            && doubles != [None; 2]
        {
            let (left, right) = (doubles[0].unwrap_or(left), doubles[1].unwrap_or(right));
            let product = self.add_arithmetic(syntax, operator, left, right)?;
            return self.add_decimal_cast(product, POSTGRES_NUMERIC_SCALE);
        }
        let types = [left, right].map(|operand| self.get_cell_type(operand));
        let cell_type = match (operator, unify_types(syntax, types.into_iter())?) {
            (Operator::Divide | Operator::CheckedDivide, _) => CellType::Float,
            (Operator::Multiply, CellType::Decimal { .. }) => CellType::Decimal {
                scale: types.into_iter().filter_map(CellType::exact_scale).sum(),
            },
            (_, common) => common,
        };
        if cell_type.exact_scale() > Some(MAX_PRECISION) {
            return Err(Diagnostic::at(
                syntax,
                format!("the product has more than {MAX_PRECISION} fractional digits"),
            ));
        }
        if self.has_single_operands([left, right]) {
            let operation = Operation::Arithmetic(
                operator,
                self.round_to_single(left)?,
                self.round_to_single(right)?,
            );
            return self.round_to_single(self.add_formula(operation, cell_type)?);
        }
        self.add_formula(Operation::Arithmetic(operator, left, right), cell_type)
    }

    pub fn add_case(
        &self,
        syntax: &Expr,
        branches: impl IntoIterator<Item = Translation<(Predicate<HavingColumn>, Term)>>,
    ) -> Translation<Term> {
        let branches = branches.into_iter().collect::<Translation<Vec<_>>>()?;
        let is_null = |term| matches!(term, Term::Formula(index) if self.query.borrow().formulas[index].operation == Operation::Literal(Value::Null));
        let typed = branches.iter().map(|&(_, result)| result).filter(|&result| !is_null(result));
        let cell_type = unify_types(syntax, typed.map(|result| self.get_cell_type(result)))?;
        let is_single = self.has_single_type(branches.iter().map(|&(_, result)| result));
        let result = self.add_formula(Operation::Case(branches), cell_type)?;
        if is_single { self.round_to_single(result) } else { Ok(result) }
    }
}

/// Returns the type of a cast to `data_type`, and its greatest stored integer.
pub(super) fn parse_number_type(data_type: &DataType) -> Option<(CellType, i128)> {
    use DataType::{BigInt, Decimal, Double, DoublePrecision, Float8, Int, Integer, Numeric};
    let (precision, scale) = match *data_type {
        Double(ExactNumberInfo::None) | DoublePrecision | Float8 => {
            return Some((CellType::Float, 0));
        }
        Int(None) | Integer(None) => return Some((CellType::Integer, i32::MAX.into())),
        BigInt(None) => return Some((CellType::Integer, i64::MAX.into())),
        Decimal(digits) | Numeric(digits) => match digits {
            ExactNumberInfo::None => (18, 3),
            ExactNumberInfo::Precision(precision) => (precision, 0),
            ExactNumberInfo::PrecisionAndScale(precision, scale) => {
                (precision, scale.try_into().ok()?)
            }
        },
        _ => return None,
    };
    let is_valid = (u64::from(scale).max(1)..=MAX_PRECISION.into()).contains(&precision);
    is_valid.then(|| (CellType::Decimal { scale }, 10i128.pow(precision as u32) - 1))
}
