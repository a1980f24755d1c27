//! The extended query protocol: prepared statements, bound parameters and portals.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::vec;

use pgwire::error::PgWireError;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended, TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::{PgWireBackendMessage as Reply, PgWireFrontendMessage as Request};
use vfq_plan::table::{Cell, CellType};
use vfq_sql::{
    BoundSql, MAX_LITERALS, Parameter, PlaceholderComparison, StatementTypes, Template,
    TextComparison, describe_query, split_statements,
};
use vfq_verify::VerifiedState;

use super::command::{Command, ShowTarget};
use super::connection::Connection;
use super::error::{PostgresError, SqlState, report_cancel};
use super::parameters::{decode_parameter, is_ambiguous_comparison, shorten_double};
use super::results::{Column, convert_columns, describe_columns};
use super::transport::MAX_MESSAGE_BYTES;
use super::types::{ScalarType, WireFormat, WireType};

/// The most prepared statements of one connection. Drivers cache up to 512.
const MAX_PREPARED_STATEMENTS: usize = 1_024;
/// The most open portals of one connection. Each can hold a whole result.
const MAX_PORTALS: usize = 64;
/// The most queries of a pipeline that are answered together, which is the limit of one request.
const MAX_GROUP_QUERIES: usize = 64;
/// The most columns of all queries of a JDBC string. The driver counts 250 bytes for each query and
/// one for each column, and divides a prepared string at 64,000.
const MAX_JDBC_GROUP_COLUMNS: usize = 40_000;
/// The OIDs with which a client leaves a parameter's type to the server.
const UNSPECIFIED_OIDS: [u32; 2] = [0, 705];

pub(super) struct PreparedStatement {
    /// The client's text, in which `template` starts at `offset`.
    source: String,
    offset: usize,
    template: Template,
    command: Command,
    parameter_types: Vec<WireType>,
    /// The parameter types as the client sent them.
    declared_oids: Vec<u32>,
    operand_names: BTreeSet<String>,
    comparisons: Vec<PlaceholderComparison>,
    /// Empty unless the client sends a number and a text as the same bytes.
    text_comparisons: Vec<TextComparison>,
    columns: Vec<Column>,
    /// Whether the client would decode the rows with another statement's columns.
    is_misdescribed: AtomicBool,
}

pub(super) struct Portal {
    statement: Arc<PreparedStatement>,
    bound: BoundSql,
    columns: Vec<Column>,
    /// The rows that the client has not fetched, once the statement has run.
    rows: Option<vec::IntoIter<Vec<Cell>>>,
}

/// A statement, and its text with the bound values.
type BoundStatement = (Arc<PreparedStatement>, BoundSql);

impl PreparedStatement {
    fn bind_parameters(&self, bind: &Bind) -> Result<BoundSql, PostgresError> {
        let mut values = decode_parameters(bind, &self.parameter_types)?;
        let is_untyped = |index: usize| {
            self.declared_oids.get(index).is_none_or(|oid| UNSPECIFIED_OIDS.contains(oid))
        };
        for (index, value) in values.iter_mut().enumerate() {
            if is_untyped(index)
                && let Some(shortest) = shorten_double(value)
            {
                *value = shortest;
            }
        }
        // The literal of a whole number needs a point, or it would make `/` an integer division.
        for number in self.operand_names.iter().filter_map(|name| parse_parameter_number(name)) {
            use ScalarType::{Float4, Float8, Numeric};
            if !is_untyped(number - 1)
                && matches!(self.parameter_types[number - 1].scalar, Float4 | Float8 | Numeric)
                && let Parameter::Number(value) = &mut values[number - 1]
            {
                value.rescale(value.scale().max(1));
            }
        }
        for PlaceholderComparison { names, orderings } in &self.comparisons {
            if let [Some(left), Some(right)] =
                names.each_ref().map(|name| parse_parameter_number(name))
                && (is_untyped(left - 1) || is_untyped(right - 1))
                && is_ambiguous_comparison(&values[left - 1], &values[right - 1], orderings)
            {
                let message = format!(
                    "parameters ${left} and ${right} compare differently as numbers and as text, \
                     and need a type: compare numbers in the client, or cast one to TEXT"
                );
                return Err(PostgresError::new(SqlState::InvalidValue, message));
            }
        }
        for TextComparison { name, text, orderings } in &self.text_comparisons {
            let literal = Parameter::Text(text.clone());
            if let Some(number) = parse_parameter_number(name)
                && is_untyped(number - 1)
                && is_ambiguous_comparison(&values[number - 1], &literal, orderings)
            {
                let message = format!(
                    "parameter ${number} and '{text:.80}' compare differently as numbers and as \
                     text, and the driver sends no type: omit the quotes, or cast the parameter \
                     to TEXT"
                );
                return Err(PostgresError::new(SqlState::InvalidValue, message));
            }
        }
        let find_value = |name: &str| values.get(parse_parameter_number(name)? - 1);
        self.template.bind_values(find_value).map_err(|error| {
            PostgresError::locate(error, &self.source, |offset| self.offset + offset)
        })
    }
}

impl Connection<'_> {
    pub async fn prepare_statement(&mut self, parse: Parse) -> Result<(), PostgresError> {
        self.load_pinned_state().await?;
        let mut statement = match self.build_statement(parse.query.clone(), parse.type_oids.clone())
        {
            // The statement may name an attribute that was announced after the last sync.
            Err(error) if error.state == SqlState::Syntax => {
                let session = &self.server.backend.session;
                self.wait_unless_canceled(session.sync()).await?.map_err(|_| error)?;
                self.build_statement(parse.query, parse.type_oids)?
            }
            result => result?,
        };
        if let Command::Catalog(query) = &statement.command {
            statement.columns = self.query_catalogs(query, false).await?.columns;
        }
        let limit = (MAX_PREPARED_STATEMENTS, "prepared statements");
        insert_within_limit(&mut self.statements, parse.name, statement.into(), limit)?;
        self.transport.queue_message(Reply::ParseComplete(ParseComplete::new()));
        Ok(())
    }

    /// Fetches the schema of the selected pin. Without it, the statement's execution reports why.
    pub async fn load_pinned_state(&mut self) -> Result<(), PostgresError> {
        if let Some(name) = self.settings().query.pin.clone()
            && self.find_pinned_state().is_none()
        {
            let state = self.server.backend.session.get_pinned_state(&name);
            self.pinned_state = self.wait_unless_canceled(state).await?.ok();
        }
        Ok(())
    }

    fn find_pinned_state(&self) -> Option<&VerifiedState> {
        let (state, name) = self.pinned_state.as_ref().zip(self.settings().query.pin.as_ref())?;
        state.get_pin().filter(|(_, pin)| pin.name == *name).map(|_| state)
    }

    pub async fn wait_unless_canceled<F: Future>(
        &mut self,
        future: F,
    ) -> Result<F::Output, PostgresError> {
        tokio::select! {
            biased;
            error = self.server.wait_for_cancel(self.login.cancel_key) => Err(error),
            () = self.transport.wait_for_disconnect() => Err(report_cancel()),
            output = future => Ok(output),
        }
    }

    fn build_statement(
        &self,
        source: String,
        mut declared_oids: Vec<u32>,
    ) -> Result<PreparedStatement, PostgresError> {
        let spans = split_statements(&source)
            .map_err(|error| PostgresError::locate(error, &source, |offset| offset))?;
        if spans.len() > 1 {
            let message = "a prepared statement cannot hold several statements";
            return Err(PostgresError::new(SqlState::Syntax, message));
        }
        let span = spans.into_iter().next().unwrap_or_default();
        let (offset, sql) = (span.start, &source[span]);
        let locate_error = |error| PostgresError::locate(error, &source, |inner| offset + inner);
        let (template, command) =
            (Template::parse(sql).map_err(locate_error)?, Command::parse(sql)?);
        let (columns, description) = match &command {
            Command::Select => {
                let state = self.find_pinned_state().cloned();
                let state = state.unwrap_or_else(|| self.server.backend.session.state());
                let schema = state.catalog().attributes();
                let description = describe_query(sql, schema).map_err(locate_error)?;
                let mut columns = convert_columns(&description.columns, schema)?;
                for column in &mut columns {
                    column.has_variable_scale = description.has_variable_scale;
                }
                (columns, description)
            }
            Command::Show(target @ ShowTarget::ArrayTypes) => {
                declared_oids = vec![WireType { scalar: ScalarType::Oid, is_array: true }.to_oid()];
                (self.show_target(target)?.columns, Default::default())
            }
            // `prepare_statement` adds its columns.
            Command::Catalog(_) => Default::default(),
            _ if template.list_names().next().is_some() => {
                return Err(PostgresError::new(
                    SqlState::Syntax,
                    "only a query can have parameters",
                ));
            }
            Command::Show(target) => (self.show_target(target)?.columns, Default::default()),
            Command::Copy(_) | Command::Session(_) => Default::default(),
        };
        let parameter_count = count_parameters(&template)?.max(declared_oids.len());
        let parameter_types = (1..=parameter_count).map(|number| {
            let oid = declared_oids.get(number - 1).copied().unwrap_or_default();
            choose_parameter_type(number, oid, &description, self.login.is_asyncpg)
        });
        let parameter_types = parameter_types.collect::<Result<_, _>>()?;
        // RPostgreSQL declares no types. Neither does asyncpg, but it rejects a number for a text.
        let sends_untyped_numbers =
            self.is_odbc || declared_oids.is_empty() && !self.login.is_asyncpg;
        Ok(PreparedStatement {
            source,
            offset,
            template,
            command,
            parameter_types,
            declared_oids,
            operand_names: description.operand_names,
            comparisons: description.comparisons,
            text_comparisons: if sends_untyped_numbers {
                description.text_comparisons
            } else {
                Vec::new()
            },
            columns,
            is_misdescribed: AtomicBool::new(false),
        })
    }

    pub fn bind_portal(&mut self, bind: Bind) -> Result<(), PostgresError> {
        let statement = self.get_statement(bind.statement_name.as_deref())?;
        let bound = statement.bind_parameters(&bind)?;
        let mut columns = statement.columns.clone();
        let formats = expand_formats(&bind.result_column_format_codes, columns.len())?;
        columns.iter_mut().zip(formats).for_each(|(column, format)| column.format = format);
        let portal = Portal { statement, bound, columns, rows: None };
        insert_within_limit(&mut self.portals, bind.portal_name, portal, (MAX_PORTALS, "portals"))?;
        self.transport.queue_message(Reply::BindComplete(BindComplete::new()));
        Ok(())
    }

    pub fn describe_target(&mut self, describe: Describe) -> Result<(), PostgresError> {
        let description = match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => {
                let statement = self.get_statement(describe.name.as_deref())?;
                if self.login.is_jdbc {
                    self.track_jdbc_description(&statement);
                }
                let oids = statement.parameter_types.iter().map(|wire_type| wire_type.to_oid());
                let parameters = ParameterDescription::new(oids.collect());
                self.transport.queue_message(Reply::ParameterDescription(parameters));
                describe_columns(&statement.columns, self.login.is_jdbc)
            }
            TARGET_TYPE_BYTE_PORTAL => {
                let name = describe.name.unwrap_or_default();
                let portal = self.portals.get(&name).ok_or_else(|| report_unknown_portal(&name))?;
                portal.statement.is_misdescribed.store(false, Ordering::Relaxed);
                describe_columns(&portal.columns, self.login.is_jdbc)
            }
            other => return Err(PgWireError::InvalidTargetType(other).into()),
        };
        self.transport.queue_message(description);
        Ok(())
    }

    /// When JDBC describes a string without running it, it also assigns each row description to the
    /// head of its queue, which advances only at a statement without columns.
    fn track_jdbc_description(&mut self, statement: &Arc<PreparedStatement>) {
        statement.is_misdescribed.store(false, Ordering::Relaxed);
        self.described_statements.push_back(Arc::downgrade(statement));
        if statement.columns.is_empty() {
            self.described_statements.pop_front();
        } else if let Some(head) = self.described_statements[0].upgrade() {
            let is_misdescribed = !head.columns.is_empty() && head.columns != statement.columns;
            head.is_misdescribed.store(is_misdescribed, Ordering::Relaxed);
        }
    }

    /// Runs the portal's statement at the first call, and sends up to `max_rows` more of its rows.
    pub async fn execute_portal(&mut self, execute: Execute) -> Result<(), PostgresError> {
        self.described_statements.clear();
        let name = execute.name.unwrap_or_default();
        let mut portal = self.portals.remove(&name).ok_or_else(|| report_unknown_portal(&name))?;
        let Portal { statement, bound, columns, rows } = &mut portal;
        if statement.is_misdescribed.load(Ordering::Relaxed) {
            let message = "JDBC would decode this result with the columns of another statement of the \
                string: do not use prepareThreshold=-1 or request the string's metadata, \
                or set prepareThreshold=0";
            return Err(PostgresError::new(SqlState::NotSupported, message));
        }
        let mut rows = match (rows.take(), &statement.command) {
            (Some(rows), _) => rows,
            (None, Command::Session(command)) => return self.apply_command(command, false),
            (None, Command::Catalog(_)) => {
                let Command::Catalog(query) = Command::parse(&bound.sql)? else {
                    let message = "the parameters make the query of the system catalogs too long";
                    return Err(PostgresError::new(SqlState::LimitExceeded, message));
                };
                let result = self.query_catalogs(&query, true).await?;
                // The names can differ, because a default name includes the bound values.
                let get_type = |column: &Column| column.cell_type;
                if !result.columns.iter().map(get_type).eq(columns.iter().map(get_type)) {
                    return Err(report_changed_columns());
                }
                result.rows.into_iter()
            }
            (None, Command::Show(target)) => {
                let result = self.show_target(target)?;
                if result.columns != statement.columns {
                    return Err(report_changed_columns());
                }
                result.rows.into_iter()
            }
            (None, Command::Copy(span)) => {
                return self.copy_statement(&statement.source, statement.offset, span).await;
            }
            (None, Command::Select) => {
                if self.pending_results.is_empty()
                    && let Err(error) =
                        self.answer_pipeline((statement.clone(), bound.clone())).await
                {
                    // A value of the parameter's earlier type can make the statement invalid.
                    let is_stale = self.has_stale_parameter_types(statement).unwrap_or(false);
                    return Err(if is_stale { report_changed_columns() } else { error });
                }
                let result = self.take_result(&bound.sql)?;
                // The names can differ, because a default name includes the bound values.
                let mut pairs = columns.iter().zip(&result.columns);
                if columns.len() != result.columns.len()
                    || !pairs.all(|(described, actual)| described.accepts_type(actual.cell_type))
                    || self.has_stale_parameter_types(statement)?
                {
                    return Err(report_changed_columns());
                }
                result.rows.into_iter()
            }
        };
        let max_rows = usize::try_from(execute.max_rows).ok().filter(|&count| count > 0);
        let row_count = rows.len().min(max_rows.unwrap_or(usize::MAX));
        self.queue_rows(columns, rows.by_ref().take(row_count))?;
        match rows.len() {
            0 => self.queue_completion(format!("SELECT {row_count}")),
            _ => self.transport.queue_message(Reply::PortalSuspended(PortalSuspended::new())),
        }
        self.portals.insert(name, Portal { rows: Some(rows), ..portal });
        Ok(())
    }

    /// Returns whether the client has encoded a parameter in a type that the schema no longer gives
    /// it, which can have truncated the value.
    fn has_stale_parameter_types(
        &self,
        statement: &PreparedStatement,
    ) -> Result<bool, PostgresError> {
        let PreparedStatement { source, declared_oids, parameter_types, .. } = statement;
        Ok(!parameter_types.is_empty()
            && self.build_statement(source.clone(), declared_oids.clone())?.parameter_types
                != *parameter_types)
    }

    /// Answers `first` together with the queries that the client sends before it waits for a reply.
    /// JDBC sends the queries of one string in that way.
    async fn answer_pipeline(&mut self, first: BoundStatement) -> Result<(), PostgresError> {
        let (requests, is_truncated) = self.transport.peek_pipeline().await?;
        let mut queries = vec![first];
        let mut following = self.list_executed_queries(requests);
        for query in following.by_ref().take(MAX_GROUP_QUERIES - 1) {
            queries.push(query?);
        }
        let has_more_queries = is_truncated || following.next().is_some();
        let column_count: usize = queries.iter().map(|(query, _)| query.columns.len()).sum();
        // Only the pipelines of other drivers can be divided, since they are not one string.
        if self.login.is_jdbc && (has_more_queries || column_count > MAX_JDBC_GROUP_COLUMNS) {
            let message = format!(
                "a string can hold at most {MAX_GROUP_QUERIES} queries, {MAX_MESSAGE_BYTES} bytes \
                 and {MAX_JDBC_GROUP_COLUMNS} columns"
            );
            return Err(PostgresError::new(SqlState::LimitExceeded, message));
        }
        drop(following);
        let sqls: Vec<_> = queries.iter().map(|(_, bound)| bound.sql.as_str()).collect();
        let locate_error = |index: usize, error| {
            let (statement, bound) = &queries[index];
            let map_offset = |offset| statement.offset + bound.find_template_offset(offset);
            PostgresError::locate(error, &statement.source, map_offset)
        };
        let mut query_count = sqls.len();
        loop {
            let result = self.answer_group(&sqls[..query_count], locate_error).await;
            let exceeds_limit =
                result.as_ref().is_err_and(|error| error.state == SqlState::LimitExceeded);
            if !exceeds_limit || self.login.is_jdbc || query_count == 1 {
                let is_last_group = !has_more_queries && query_count == sqls.len();
                // `SHOW` would describe only one group of a divided pipeline.
                if result.is_ok() && (self.has_deferred_queries || !is_last_group) {
                    self.last_reports.clear();
                }
                self.has_deferred_queries = !is_last_group;
                return result;
            }
            // The remaining queries start another group when they are executed.
            query_count /= 2;
        }
    }

    /// Iterates over the queries that `requests` will run. A request that fails now is an error
    /// instead of the group's end, because it could succeed once the group has been answered.
    fn list_executed_queries(
        &self,
        requests: Vec<Request>,
    ) -> impl Iterator<Item = Result<BoundStatement, PostgresError>> {
        let mut statements = self.statements.clone();
        let mut portals: HashMap<_, _> = (self.portals.iter())
            .filter(|(_, portal)| portal.rows.is_none())
            .map(|(name, portal)| (name.clone(), (portal.statement.clone(), portal.bound.clone())))
            .collect();
        let mut apply_request = move |request| {
            match request {
                Request::Parse(parse) => {
                    let name = parse.name.unwrap_or_default();
                    statements.remove(&name);
                    // A `SHOW` can depend on the group's answer.
                    if !matches!(
                        Command::parse(&parse.query),
                        Ok(Command::Show(_) | Command::Catalog(_))
                    ) {
                        statements.insert(
                            name,
                            self.build_statement(parse.query, parse.type_oids)?.into(),
                        );
                    }
                }
                Request::Bind(bind) => {
                    let name = bind.portal_name.clone().unwrap_or_default();
                    portals.remove(&name);
                    if let Some(statement) =
                        statements.get(bind.statement_name.as_deref().unwrap_or_default())
                    {
                        portals
                            .insert(name, (statement.clone(), statement.bind_parameters(&bind)?));
                    }
                }
                Request::Execute(execute) => {
                    let portal = portals.remove(&execute.name.unwrap_or_default());
                    return Ok(portal.filter(|(statement, _)| statement.command == Command::Select));
                }
                _ => {}
            }
            Ok(None)
        };
        requests.into_iter().filter_map(move |request| apply_request(request).transpose())
    }

    pub fn close_target(&mut self, close: Close) -> Result<(), PostgresError> {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&name)),
            TARGET_TYPE_BYTE_PORTAL => drop(self.portals.remove(&name)),
            other => return Err(PgWireError::InvalidTargetType(other).into()),
        }
        self.transport.queue_message(Reply::CloseComplete(CloseComplete::new()));
        Ok(())
    }

    fn get_statement(&self, name: Option<&str>) -> Result<Arc<PreparedStatement>, PostgresError> {
        let name = name.unwrap_or_default();
        self.statements.get(name).cloned().ok_or_else(|| {
            let message = format!("prepared statement \"{name:.80}\" does not exist");
            PostgresError::new(SqlState::UnknownStatement, message)
        })
    }
}

fn parse_parameter_number(name: &str) -> Option<usize> {
    name.parse().ok().filter(|number| (1..=MAX_LITERALS).contains(number))
}

/// Returns the highest number of a placeholder.
fn count_parameters(template: &Template) -> Result<usize, PostgresError> {
    template.list_names().try_fold(0, |count, name| {
        parse_parameter_number(name).map(|number| number.max(count)).ok_or_else(|| {
            let message = format!("parameter ${name:.80} is not between $1 and ${MAX_LITERALS}");
            PostgresError::new(SqlState::Syntax, message)
        })
    })
}

fn choose_parameter_type(
    number: usize,
    oid: u32,
    description: &StatementTypes,
    is_asyncpg: bool,
) -> Result<WireType, PostgresError> {
    if UNSPECIFIED_OIDS.contains(&oid) {
        let name = number.to_string();
        let inferred = description.parameter_types.get(&name);
        let scalar = match inferred.map_or(CellType::Text, |inferred| inferred.cell_type) {
            // asyncpg truncates a fraction for an integer type, and refuses a NumPy integer for `numeric`.
            _ if is_asyncpg && inferred.is_some_and(|inferred| inferred.is_integer_bound) => {
                ScalarType::Float8
            }
            CellType::Integer if is_asyncpg => ScalarType::Float8,
            CellType::Integer => ScalarType::Numeric,
            CellType::Date if is_asyncpg && description.uncast_names.contains(&name) => {
                ScalarType::Timestamp
            }
            cell_type => cell_type.into(),
        };
        return Ok(WireType {
            scalar,
            is_array: inferred.is_some_and(|inferred| inferred.is_list),
        });
    }
    WireType::from_oid(oid).ok_or_else(|| {
        let message = format!(
            "parameter ${number} has the type with OID {oid}: expected a boolean, a number, text, \
             a date without a time, or an array of those"
        );
        PostgresError::new(SqlState::NotSupported, message)
    })
}

fn decode_parameters(bind: &Bind, types: &[WireType]) -> Result<Vec<Parameter>, PostgresError> {
    let (actual, expected) = (bind.parameters.len(), types.len());
    if actual != expected {
        let message = format!("{actual} parameters are bound, expected {expected}");
        return Err(PostgresError::new(SqlState::ProtocolViolation, message));
    }
    let formats = expand_formats(&bind.parameter_format_codes, expected)?;
    let values = bind.parameters.iter().enumerate().map(|(index, bytes)| {
        let Some(bytes) = bytes else { return Ok(Parameter::Null) };
        decode_parameter(bytes, types[index], formats[index]).ok_or_else(|| {
            let reason = match types[index].scalar {
                ScalarType::Timestamp => {
                    "has a time of day: pass a date, or cast it to DATE".to_owned()
                }
                _ => format!("is not a valid {}", types[index]),
            };
            let message = format!("parameter ${} {reason}", index + 1);
            PostgresError::new(SqlState::InvalidValue, message)
        })
    });
    values.collect()
}

/// Returns the format of each of `value_count` values. One code, or none, applies to all.
fn expand_formats(codes: &[i16], value_count: usize) -> Result<Vec<WireFormat>, PostgresError> {
    let convert_code = |&code: &i16| if code == 0 { WireFormat::Text } else { WireFormat::Binary };
    match codes {
        [] => Ok(vec![WireFormat::Text; value_count]),
        [code] => Ok(vec![convert_code(code); value_count]),
        _ if codes.len() == value_count => Ok(codes.iter().map(convert_code).collect()),
        _ => {
            let message =
                format!("there are {} format codes for {value_count} values", codes.len());
            Err(PostgresError::new(SqlState::ProtocolViolation, message))
        }
    }
}

fn insert_within_limit<T>(
    entries: &mut HashMap<String, T>,
    name: Option<String>,
    value: T,
    (max_count, unit): (usize, &str),
) -> Result<(), PostgresError> {
    let name = name.unwrap_or_default();
    // The unnamed entry is always available, so that a client can still send `DEALLOCATE`.
    if entries.len() >= max_count && !name.is_empty() && !entries.contains_key(&name) {
        let message = format!("a connection can have at most {max_count} {unit}");
        return Err(PostgresError::new(SqlState::LimitExceeded, message));
    }
    entries.insert(name, value);
    Ok(())
}

fn report_changed_columns() -> PostgresError {
    let message =
        "the parameters' types or the result's columns have changed: prepare the statement again";
    PostgresError::new(SqlState::ChangedColumns, message)
}

fn report_unknown_portal(name: &str) -> PostgresError {
    PostgresError::new(SqlState::UnknownPortal, format!("portal \"{name:.80}\" does not exist"))
}
