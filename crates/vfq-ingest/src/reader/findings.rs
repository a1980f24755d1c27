//! What a reader has found besides rows: notices, and the options that its input implies.

use vfq_core::schema::ValueType;

use super::RowReader;
use crate::column::ColumnReader;
use crate::columns::{find_matches, is_similar_name};
use crate::notation::Notation;
use crate::notice::{Notice, Notices};
use crate::value::ValueParser;
use crate::{Delimiter, IngestOptions};

impl RowReader<'_> {
    /// Returns the options that the input so far has determined, so that a saved mapping can apply
    /// them to a file in which they are ambiguous.
    pub fn infer_options(&self) -> IngestOptions {
        let find_common_notation = |has_type: fn(&ValueType) -> bool| {
            let mut notations = (self.column_readers.iter().map(ColumnReader::parser))
                .filter(|parser| has_type(parser.value_type()))
                .filter_map(ValueParser::notation);
            notations.next().filter(|&first| notations.all(|notation| notation == first))
        };
        let decimal_separator =
            find_common_notation(|value_type| value_type.numeric_scale().is_some())
                .map(Notation::to_decimal_separator);
        let names = self.list_column_names();
        let detected_columns = (self.mapping.columns.iter()).filter(|column| {
            self.reported_names.is_none() && !find_matches(&names, &column.name).is_empty()
        });
        IngestOptions {
            date_order: find_common_notation(|value_type| *value_type == ValueType::Date)
                .map(Notation::to_date_order),
            decimal_separator,
            delimiter: (self.source.get_delimiter().map(Delimiter)).filter(|&delimiter| {
                decimal_separator.is_some_and(|separator| separator.is_unusual_with(delimiter))
            }),
            required_attributes: detected_columns
                .map(|column| column.attribute.name.clone())
                .collect(),
            footer_pattern: self.footer_pattern.clone(),
            allow_record_as_footer: self.has_record_as_footer,
            ..IngestOptions::default()
        }
    }

    /// Returns one message for each kind of input so far that was skipped or not stored literally.
    pub fn format_notices(&self) -> Vec<String> {
        self.collect_notices().format_messages(false)
    }

    pub(crate) fn collect_notices(&self) -> Notices {
        let (names, mut notices) = (self.list_column_names(), self.notices.clone());
        let is_reported = |name: &&str| match &self.reported_names {
            Some(reported_names) => reported_names.iter().any(|other| is_similar_name(name, other)),
            None => !self.mapping.columns.is_empty() && !self.mapping.is_key_column(name),
        };
        let unmapped_names = self.mapping.list_unmapped_names(&names).into_iter();
        notices.add_unmapped_names(unmapped_names.filter(is_reported).map(str::to_owned));
        for column in
            self.mapping.keys.names.iter().filter(|name| find_matches(&names, name).is_empty())
        {
            notices.add_rows(Notice::AbsentKey { column: column.clone() }, 1);
        }
        let matched_line_count = self.source.count_matched_footer_lines();
        let lacks_footer = self.options.footer_pattern.is_some() && matched_line_count == 0;
        notices.add_rows(Notice::FooterLine, matched_line_count);
        notices.add_rows(Notice::MissingFooter, lacks_footer.into());
        if !self.mapping.columns.is_empty() {
            notices.add_rows(Notice::DeletedRow, self.deletion_count);
        }
        notices
    }

    /// Returns the names of the columns so far, including those of the file's directories.
    pub(crate) fn list_column_names(&self) -> Vec<String> {
        self.mapping.partition.extend_names(self.source.column_names())
    }

    /// Returns the mapped or declared columns that the file lacks, and a directory can supply.
    pub(crate) fn list_absent_names(&self) -> Vec<String> {
        let mapped_names = self.mapping.columns.iter().map(|column| &column.name);
        let names = (mapped_names.chain(&self.mapping.keys.names))
            .filter(|name| find_matches(self.source.column_names(), name).is_empty());
        names.cloned().collect()
    }

    /// Whether the file has records, and their columns can be absent without an error so far.
    pub(crate) fn has_unchecked_columns(&self) -> bool {
        self.source.has_row_keys() && self.record_count > 0
    }
}
