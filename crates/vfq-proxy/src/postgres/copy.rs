//! `COPY (statement) TO STDOUT (FORMAT binary)`, with which ADBC reads a result.

use std::ops::Range;

use bytes::Bytes;
use pgwire::messages::PgWireBackendMessage as Reply;
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};

use super::command::Command;
use super::connection::Connection;
use super::error::{PostgresError, SqlState};
use super::results::{ResultSet, encode_row};
use super::types::WireFormat;

/// The signature, no flags and no header extension.
const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// A field count of -1.
const TRAILER: &[u8] = b"\xff\xff";

/// Returns the bytes of the `COPY` statement `sql` that hold the statement in parentheses.
pub(super) fn find_copied_statement(sql: &str) -> Result<Range<usize>, PostgresError> {
    let text = sql.to_ascii_lowercase();
    let after_prefix =
        ["copy", "("].iter().try_fold(&*text, |rest, word| rest.trim_start().strip_prefix(word));
    let before_suffix = ([")", "to", "stdout", "(", "format", "binary", ")"].iter())
        .try_rfold(&*text, |rest, word| rest.trim_end().strip_suffix(word));
    match (after_prefix, before_suffix) {
        (Some(after), Some(before)) => Ok(text.len() - after.len()..before.len()),
        _ => Err(report_unsupported_copy()),
    }
}

impl Connection<'_> {
    /// Sends the result of the statement at `span` in the `COPY` at `copy_offset` in `script`.
    pub async fn copy_statement(
        &mut self,
        script: &str,
        copy_offset: usize,
        span: &Range<usize>,
    ) -> Result<(), PostgresError> {
        let (offset, sql) = (copy_offset + span.start, &script[copy_offset..][span.clone()]);
        let locate_error = |_, error| PostgresError::locate(error, script, |inner| offset + inner);
        let ResultSet { mut columns, rows } = match Command::parse(sql)? {
            Command::Select => self.answer_queries(&[sql], locate_error).await?.remove(0),
            Command::Show(target) => self.show_target(&target)?,
            Command::Catalog(query) => self.query_catalogs(&query, true).await?,
            Command::Copy(_) | Command::Session(_) => return Err(report_unsupported_copy()),
        };
        columns.iter_mut().for_each(|column| column.format = WireFormat::Binary);
        let (format, tag) = (WireFormat::Binary, format!("COPY {}", rows.len()));
        let formats = vec![format as i16; columns.len()];
        let response = CopyOutResponse::new(format as i8, columns.len() as i16, formats);
        self.transport.queue_message(Reply::CopyOutResponse(response));

        // Drivers expect one row in each message, and the header in that of the first row.
        let mut header = HEADER;
        let mut queue_data = |parts: [&[u8]; 2]| {
            let data = Bytes::from([std::mem::take(&mut header), parts[0], parts[1]].concat());
            self.transport.queue_message(Reply::CopyData(CopyData::new(data)));
        };
        for row in rows {
            let row = encode_row(&columns, row, self.transaction.settings().escapes_text)?;
            queue_data([&row.field_count.to_be_bytes(), &row.data]);
        }
        queue_data([TRAILER, &[]]);
        self.transport.queue_message(Reply::CopyDone(CopyDone::new()));
        self.queue_completion(tag);
        Ok(())
    }
}

fn report_unsupported_copy() -> PostgresError {
    let message = "the only form of COPY is COPY (SELECT ...) TO STDOUT (FORMAT binary)";
    PostgresError::new(SqlState::NotSupported, message)
}
