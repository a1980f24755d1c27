//! The input of one load: files, directories or a pipe, each of which may be compressed.

mod compression;
mod directory;
mod ending;
mod file;
mod identity;
mod locations;
mod spool;
mod table_logs;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::path::PathBuf;

use glob::Pattern;
use rayon::prelude::*;
use vfq_store::LoadId;

pub use self::directory::is_temporary_name;
use self::directory::list_data_files;
pub use self::ending::has_complete_ending;
pub use self::file::FileVersion;
use self::file::{ContentSummary, DataFile};
pub use self::identity::{InputIds, Part, describe_parts};
use self::identity::{PartitionValues, combine_ids};
pub use self::locations::RecordLocations;
pub use self::table_logs::check_table_logs;
use crate::columns::find_matches;
use crate::error::redaction::redact_path;
use crate::error::{ColumnError, IngestError};
use crate::key_secret::KeySecret;
use crate::notice::{Notice, Notices};
use crate::options::{IngestOptions, LoadMode};
use crate::partition::{Partition, PathPartitions};
use crate::reader::{ReadSettings, RowReader, SourceBatch};

/// The most files that are read in parallel, and the most rows of each.
const MAX_BUFFERED_FILE_COUNT: usize = 64;
const MAX_BUFFERED_ROW_COUNT: usize = 1 << 16;

/// The files of one atomic load. They can be read more than once.
pub struct LoadInput {
    /// The name for messages.
    pub name: String,
    /// The name that the owner stores, which does not depend on the working directory.
    pub absolute_name: String,
    files: Vec<DataFile>,
    /// The files without content in the directories, as jobs write for empty partitions.
    empty_files: Vec<DataFile>,
}

/// A reason why a file or a directory cannot be loaded.
#[derive(Debug, thiserror::Error)]
#[error("nothing was loaded from {name}: {cause}")]
pub struct InputError {
    /// The file or the directory.
    pub name: String,
    /// What is wrong with it.
    pub cause: IngestError,
}

/// What a load's input has besides rows.
pub struct LoadReport {
    /// One element for each file.
    pub parts: Vec<Part>,
    /// The indexes of the files that end inside a line.
    unterminated_indexes: Vec<usize>,
    /// The options that the input has determined, for a saved mapping.
    pub inferred_options: IngestOptions,
    notices: Notices,
}

/// What one file has besides rows.
struct FileReport {
    /// The number of rows and deletions.
    row_count: u64,
    deletion_count: u64,
    notices: Notices,
    inferred_options: IngestOptions,
    /// The columns that the directories can supply.
    absent_names: Vec<String>,
    /// The keys of a JSON file, whose presence is checked for all files together.
    unchecked_names: Option<Vec<String>>,
}

/// A file that was read before its turn.
struct BufferedFile {
    batches: Vec<SourceBatch>,
    report: FileReport,
    content: ContentSummary,
}

impl InputError {
    /// Attributes `cause` to the file or directory `name`.
    pub fn new(name: impl ToString, cause: impl Into<IngestError>) -> Self {
        Self { name: redact_path(&name.to_string()), cause: cause.into() }
    }
}

impl LoadInput {
    /// Opens `paths`, where `-` is standard input. A pipe is read to its end. In a directory, only
    /// the files whose names match `file_pattern` are used.
    pub fn open(paths: &[PathBuf], file_pattern: Option<&Pattern>) -> Result<Self, InputError> {
        let (mut files, mut empty_files, mut absolute_names) = (Vec::new(), Vec::new(), Vec::new());
        for path in paths {
            let first_index = files.len();
            if path != "-" && path.is_dir() {
                for path in list_data_files(path, file_pattern)? {
                    let file = DataFile::open_regular_file(&path)
                        .map_err(|cause| InputError::new(path.written.display(), cause))?;
                    if file.is_empty() { &mut empty_files } else { &mut files }.push(file);
                }
            } else {
                let report_error = |cause| InputError::new(DataFile::format_name(path), cause);
                files.push(DataFile::open(path).map_err(report_error)?);
            }
            let file = (files.get(first_index))
                .ok_or_else(|| InputError::new(path.display(), IngestError::EmptyDirectory))?;
            let absolute_path = file.get_metadata().and_then(|_| std::path::absolute(path).ok());
            absolute_names.push(DataFile::format_name(absolute_path.as_ref().unwrap_or(path)));
        }
        let has_several_files = files.len() > 1;
        for (number, file) in (1..).zip(&mut files) {
            let name = redact_path(&file.name);
            let needs_number = has_several_files && name != file.name;
            file.name = if needs_number { format!("file {number}, {name}") } else { name };
        }
        let names =
            Vec::from_iter(paths.iter().map(|path| redact_path(&DataFile::format_name(path))));
        let (name, absolute_name) = (summarize_names(&names), summarize_names(&absolute_names));
        Ok(Self { name, absolute_name, files, empty_files })
    }

    /// Returns the name of the file with `file_index`, unless that is the name of the whole input.
    pub fn get_part_name(&self, file_index: usize) -> Option<&str> {
        Some(self.files[file_index].name.as_str()).filter(|&name| name != self.name)
    }

    /// Rejects a pipe that ends inside a line, and with `checks_files` such a file too.
    pub fn check_endings(&self, report: &LoadReport, checks_files: bool) -> Result<(), InputError> {
        for file in report.unterminated_indexes.iter().map(|&index| &self.files[index]) {
            let hint = match file.get_metadata() {
                None => "if it is complete, end it with a line break or load it from a file",
                Some(_) if checks_files => {
                    "if its writer omits the last line break, set allow_unterminated_line = true in \
                     the mapping"
                }
                Some(_) => continue,
            };
            return Err(InputError::new(&file.name, IngestError::UnterminatedLine { hint }));
        }
        Ok(())
    }

    /// Returns the hash of the decompressed bytes, without parsing the input.
    pub fn compute_content_id(&self) -> Result<LoadId, InputError> {
        let ids = self.files.iter().map(|file| {
            file.compute_content_id().map_err(|cause| InputError::new(&file.name, cause))
        });
        ids.collect::<Result<_, _>>().map(combine_ids)
    }

    /// Returns whether every file lacks all `version_columns` of `options`, which list keys.
    pub fn lacks_versions(&self, options: &IngestOptions, key_secret: KeySecret) -> bool {
        let mut options = options.clone();
        (options.mappings, options.nulls, options.rounding, options.values) = Default::default();
        options.required_attributes.clear();
        let settings = ReadSettings {
            attributes: Vec::new(),
            options,
            key_secret,
            is_released_source: false,
            has_legacy_rules: false,
        };
        let list_names = |mut reader: RowReader<'_>| {
            // The load reports any error.
            reader.next();
            Ok(reader.list_column_names())
        };
        self.files.iter().all(|file| match file.read(&settings, list_names) {
            Ok((names, _))
            | Err(
                IngestError::InvalidHeader { cause: ColumnError::Missing { names, .. }, .. }
                | IngestError::InvalidColumns(ColumnError::Missing { names, .. }),
            ) => (settings.options.version_columns.iter())
                .all(|column| find_matches(&names, column).is_empty()),
            Err(_) => false,
        })
    }

    /// Passes each batch to `visit`, with the index of its file.
    pub fn read_batches(
        &self,
        settings: &ReadSettings,
        mut visit: impl FnMut(usize, SourceBatch) -> Result<(), IngestError>,
    ) -> Result<LoadReport, InputError> {
        // An append takes a restored file as a new part, but other modes would act on its absence.
        if settings.options.mode.is_some_and(|mode| mode != LoadMode::Append)
            && let Some(file) = self.empty_files.iter().find(|file| file.lacks_header())
        {
            return Err(InputError::new(&file.name, IngestError::TruncatedPart));
        }
        let (mut settings, mut reports) = (settings.clone(), Vec::new());
        let (mut parts, mut unterminated_indexes) = (Vec::new(), Vec::new());
        let mut name_by_content = HashMap::new();
        let mut buffered_files = VecDeque::new();
        for (file_index, file) in self.files.iter().enumerate() {
            if buffered_files.is_empty() && self.files.len() > 1 {
                buffered_files = self.buffer_small_files(file_index, &settings);
            }
            let buffered = buffered_files.pop_front().flatten();
            let result =
                match buffered.filter(|file| file.report.has_notation_of(&settings.options)) {
                    Some(BufferedFile { batches, report, content }) => (batches.into_iter())
                        .try_for_each(|batch| visit(file_index, batch))
                        .map(|()| (report, content)),
                    None => self.read_file(file, &settings, |batch| visit(file_index, batch)),
                };
            let (report, content) = result
                .map_err(|cause| InputError::new(&file.name, settings.redact_patients(cause)))?;
            let part = report
                .describe_part(file_index, file, content.id, settings.has_legacy_rules)
                .map_err(|cause| InputError::new(&file.name, cause))?;
            unterminated_indexes.extend((!content.ends_after_row).then_some(file_index));
            let content = (content.id, part.partition_values.clone());
            if let Some(other_name) = name_by_content.insert(content, file.name.clone())
                && report.row_count > 0
            {
                return Err(InputError::new(&file.name, IngestError::RepeatedFile { other_name }));
            }
            // The files are parts of one table, so a column has one notation in all of them.
            let (options, inferred) = (&mut settings.options, &report.inferred_options);
            options.date_order = options.date_order.or(inferred.date_order);
            options.is_separator_saved |= options.decimal_separator.is_none();
            options.decimal_separator = options.decimal_separator.or(inferred.decimal_separator);
            reports.push(report);
            parts.push(part);
        }
        self.merge_reports(&settings, reports, parts, unterminated_indexes)
            .map_err(|cause| InputError::new(&self.name, cause))
    }

    fn read_file(
        &self,
        file: &DataFile,
        settings: &ReadSettings,
        visit: impl FnMut(SourceBatch) -> Result<(), IngestError>,
    ) -> Result<(FileReport, ContentSummary), IngestError> {
        file.read(settings, |mut reader| {
            reader.is_part = self.files.len() > 1;
            FileReport::read_rows(reader, visit)
        })
    }

    /// Reads the small files from `first_index` on in parallel. A file without a result must be read in
    /// its turn: it has too many rows, is invalid, or needs the notation of an earlier one.
    fn buffer_small_files(
        &self,
        first_index: usize,
        settings: &ReadSettings,
    ) -> VecDeque<Option<BufferedFile>> {
        let files = self.files[first_index..].iter().take_while(|file| file.is_small());
        let buffer_file = |file| {
            let mut batches = Vec::new();
            let result = self.read_file(file, settings, |batch| {
                batches.push(batch);
                let row_count: usize = batches.iter().map(|batch| batch.positions.len()).sum();
                let has_room = row_count <= MAX_BUFFERED_ROW_COUNT;
                has_room
                    .then_some(())
                    .ok_or_else(|| io::Error::from(io::ErrorKind::OutOfMemory).into())
            });
            result.ok().map(|(report, content)| BufferedFile { batches, report, content })
        };
        Vec::from_iter(files.take(MAX_BUFFERED_FILE_COUNT))
            .into_par_iter()
            .map(buffer_file)
            .collect()
    }

    fn merge_reports(
        &self,
        settings: &ReadSettings,
        reports: Vec<FileReport>,
        parts: Vec<Part>,
        unterminated_indexes: Vec<usize>,
    ) -> Result<LoadReport, IngestError> {
        let names = reports.iter().filter_map(|report| report.unchecked_names.as_ref());
        let names = Vec::from_iter(BTreeSet::from_iter(names.flatten().cloned()));
        if !names.is_empty() {
            settings.create_mapping(Partition::default())?.check_presence(&names, true)?;
        }
        let actual = reports.iter().map(|report| report.row_count).sum();
        if let Some(expected) = settings.options.expect_rows.filter(|&expected| expected != actual)
        {
            return Err(IngestError::RowCount { expected, actual });
        }
        self.check_renamed_columns(&reports)?;
        let mut notices = Notices::default();
        for file in &self.empty_files {
            let notice =
                if file.lacks_header() { Notice::TruncatedPart } else { Notice::EmptyFile };
            notices.add_rows(notice, 1);
        }
        if !settings.options.allow_unterminated_line {
            notices.add_rows(Notice::UnterminatedFile, unterminated_indexes.len() as u64);
        }
        let inferred_options = IngestOptions::default();
        let mut merged = LoadReport { parts, unterminated_indexes, inferred_options, notices };
        let (mut file_count_by_attribute, file_count) = (BTreeMap::<_, u64>::new(), reports.len());
        for report in reports {
            for attribute in &report.inferred_options.required_attributes {
                *file_count_by_attribute.entry(attribute.clone()).or_default() += 1;
            }
            merged.notices.merge(report.notices);
            merged.inferred_options =
                merged.inferred_options.with_defaults(report.inferred_options);
        }
        for (attribute, count) in file_count_by_attribute {
            if count < file_count as u64 {
                merged.inferred_options.required_attributes.remove(&attribute);
                merged
                    .notices
                    .add_rows(Notice::MissingColumn { attribute }, file_count as u64 - count);
            }
        }
        Ok(merged)
    }

    /// Rejects a file that lacks an attribute's column, and has one that no file with it has. JSON
    /// files are exempt, since their keys can differ only because they omit NULLs.
    fn check_renamed_columns(&self, reports: &[FileReport]) -> Result<(), IngestError> {
        let tables = (reports.iter().zip(&self.files))
            .filter(|(report, _)| report.unchecked_names.is_none() && report.row_count > 0);
        let mut unmapped_names_by_attribute = BTreeMap::<_, BTreeSet<_>>::new();
        for (report, _) in tables.clone() {
            for attribute in &report.inferred_options.required_attributes {
                let names = unmapped_names_by_attribute.entry(attribute).or_default();
                names.extend(&report.notices.unmapped_names);
            }
        }
        for (report, file) in tables {
            for (&attribute, known_names) in &unmapped_names_by_attribute {
                let mut names = report.notices.unmapped_names.iter();
                if !report.inferred_options.required_attributes.contains(attribute)
                    && let Some(column) = names.find(|name| !known_names.contains(name))
                {
                    return Err(IngestError::RenamedColumn {
                        file: file.name.clone(),
                        attribute: attribute.clone(),
                        column: column.clone(),
                    });
                }
            }
        }
        Ok(())
    }
}

impl LoadReport {
    /// Returns one message for each kind of input that was skipped or not stored literally. With
    /// `is_redacted`, they have no text of the input.
    pub fn format_notices(&self, is_redacted: bool) -> Vec<String> {
        self.notices.format_messages(is_redacted)
    }
}

impl FileReport {
    /// Whether the file agrees with the order of day and month and the decimal separator of `options`.
    fn has_notation_of(&self, options: &IngestOptions) -> bool {
        let inferred = &self.inferred_options;
        inferred.date_order.zip(options.date_order).is_none_or(|(left, right)| left == right)
            && (inferred.decimal_separator.zip(options.decimal_separator))
                .is_none_or(|(left, right)| left == right)
    }

    fn describe_part(
        &self,
        file_index: usize,
        file: &DataFile,
        content_id: LoadId,
        has_legacy_rules: bool,
    ) -> Result<Part, IngestError> {
        let PathPartitions { resolved, written, legacy } = &file.partitions;
        let [resolved, written, legacy] = [resolved, written, legacy].map(|partition| {
            let find_value =
                |name: &String| Some((name.clone(), partition.find_value(name)?.into()));
            PartitionValues::from_iter(self.absent_names.iter().filter_map(find_value))
        });
        if !has_legacy_rules
            && let Some((column, _)) = written.into_iter().find(|value| !resolved.contains(value))
        {
            return Err(IngestError::ConflictingPartition { column });
        }
        Ok(Part {
            file_index,
            record_count: self.row_count,
            row_count: self.row_count - self.deletion_count,
            content_id,
            partition_values: if has_legacy_rules { legacy.clone() } else { resolved },
            legacy_partition_values: legacy,
            modification_time: file.get_metadata().and_then(|metadata| metadata.modified().ok()),
        })
    }

    fn read_rows(
        mut reader: RowReader<'_>,
        mut visit: impl FnMut(SourceBatch) -> Result<(), IngestError>,
    ) -> Result<Self, IngestError> {
        let (mut row_count, mut deletion_count) = (0, 0);
        for batch in &mut reader {
            let batch = batch?;
            row_count += batch.positions.len() as u64;
            deletion_count += batch.records.is_deleted.len() as u64;
            visit(batch)?;
        }
        Ok(Self {
            row_count,
            deletion_count,
            notices: reader.collect_notices(),
            inferred_options: reader.infer_options(),
            absent_names: reader.list_absent_names(),
            unchecked_names: reader.has_unchecked_columns().then(|| reader.list_column_names()),
        })
    }
}

fn summarize_names(names: &[String]) -> String {
    match names {
        [first, others @ ..] if others.len() > 2 => {
            format!("{first} and {} other files", others.len())
        }
        _ => names.join(", "),
    }
}
