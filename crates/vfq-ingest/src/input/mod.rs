//! The input of one load: files, directories or a pipe, each of which may be compressed.

mod compression;
mod directory;
mod file;
mod locations;
mod spool;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};

use glob::Pattern;
use rayon::prelude::*;
use serde::Serialize;
use vfq_core::encoding::encode;
use vfq_store::LoadId;

pub use self::directory::is_temporary_name;
use self::directory::list_data_files;
use self::file::DataFile;
pub use self::file::{FileVersion, has_complete_ending};
pub use self::locations::RecordLocations;
use crate::columns::find_matches;
use crate::error::{ColumnError, IngestError};
use crate::key_secret::KeySecret;
use crate::notice::{Notice, Notices};
use crate::options::IngestOptions;
use crate::partition::Partition;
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
    /// The number of files without bytes in the directories, as jobs write for empty partitions.
    empty_file_count: u64,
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
    /// The hash of the decompressed bytes.
    pub content_id: LoadId,
    /// The same with the values of the directories, if any of them supplies a column.
    pub partitioned_id: Option<LoadId>,
    /// The options that the input has determined, for a saved mapping.
    pub inferred_options: IngestOptions,
    notices: Notices,
}

/// What one file has besides rows.
struct FileReport {
    row_count: u64,
    notices: Notices,
    inferred_options: IngestOptions,
    partition_values: Vec<(String, String)>,
    /// The keys of a JSON file, whose presence is checked for all files together.
    unchecked_names: Option<Vec<String>>,
}

/// A file that was read before its turn.
struct BufferedFile {
    batches: Vec<SourceBatch>,
    report: FileReport,
    content_id: LoadId,
}

impl InputError {
    /// Attributes `cause` to the file or directory `name`.
    pub fn new(name: impl ToString, cause: impl Into<IngestError>) -> Self {
        Self { name: name.to_string(), cause: cause.into() }
    }
}

impl LoadInput {
    /// Opens `paths`, where `-` is standard input. A pipe is read to its end. In a directory, only
    /// the files whose names match `file_pattern` are used.
    pub fn open(paths: &[PathBuf], file_pattern: Option<&Pattern>) -> Result<Self, InputError> {
        let open_file = |path: &PathBuf| {
            DataFile::open(path)
                .map_err(|cause| InputError::new(DataFile::format_name(path), cause))
        };
        let (mut files, mut empty_file_count, mut absolute_names) = (Vec::new(), 0, Vec::new());
        for path in paths {
            let first_index = files.len();
            if path != "-" && path.is_dir() {
                for path in list_data_files(path, file_pattern)? {
                    match open_file(&path)? {
                        file if file.get_metadata().is_some_and(|metadata| metadata.len() == 0) => {
                            empty_file_count += 1;
                        }
                        file => files.push(file),
                    }
                }
            } else {
                files.push(open_file(path)?);
            }
            let file = (files.get(first_index))
                .ok_or_else(|| InputError::new(path.display(), IngestError::EmptyDirectory))?;
            let absolute_path = file.get_metadata().and_then(|_| std::path::absolute(path).ok());
            absolute_names.push(DataFile::format_name(absolute_path.as_ref().unwrap_or(path)));
        }
        let names = Vec::from_iter(paths.iter().map(|path| DataFile::format_name(Path::new(path))));
        let (name, absolute_name) = (summarize_names(&names), summarize_names(&absolute_names));
        Ok(Self { name, absolute_name, files, empty_file_count })
    }

    /// Returns the name of the file with `file_index`, unless that is the name of the whole input.
    pub fn get_part_name(&self, file_index: usize) -> Option<&str> {
        Some(self.files[file_index].name.as_str()).filter(|&name| name != self.name)
    }

    /// Rejects a pipe that ends inside a line, and with `checks_files` such a file too.
    pub fn check_endings(&self, checks_files: bool) -> Result<(), InputError> {
        for file in &self.files {
            let hint = match file.get_metadata() {
                None => "if it is complete, end it with a line break or load it from a file",
                Some(_) if checks_files => {
                    "if its writer omits the last line break, set allow_unterminated_line = true in \
                     the mapping"
                }
                Some(_) => continue,
            };
            if !file.has_complete_ending().map_err(|error| InputError::new(&file.name, error))? {
                return Err(InputError::new(&file.name, IngestError::UnterminatedLine { hint }));
            }
        }
        Ok(())
    }

    /// Returns [`LoadReport::content_id`], without parsing the input.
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
        let settings =
            ReadSettings { attributes: Vec::new(), options, key_secret, is_released_source: false };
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
        let (mut settings, mut reports) = (settings.clone(), Vec::new());
        let mut name_by_content = HashMap::new();
        let mut buffered_files = VecDeque::new();
        for (file_index, file) in self.files.iter().enumerate() {
            if buffered_files.is_empty() && self.files.len() > 1 {
                buffered_files = self.buffer_small_files(file_index, &settings);
            }
            let buffered = buffered_files.pop_front().flatten();
            let result =
                match buffered.filter(|file| file.report.has_notation_of(&settings.options)) {
                    Some(BufferedFile { batches, report, content_id }) => (batches.into_iter())
                        .try_for_each(|batch| visit(file_index, batch))
                        .map(|()| (report, content_id)),
                    None => self.read_file(file, &settings, |batch| visit(file_index, batch)),
                };
            let (report, content_id) = result
                .map_err(|cause| InputError::new(&file.name, settings.redact_patients(cause)))?;
            let content = (content_id, report.partition_values.clone());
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
            reports.push((report, content_id));
        }
        self.merge_reports(&settings, reports).map_err(|cause| InputError::new(&self.name, cause))
    }

    fn read_file(
        &self,
        file: &DataFile,
        settings: &ReadSettings,
        visit: impl FnMut(SourceBatch) -> Result<(), IngestError>,
    ) -> Result<(FileReport, LoadId), IngestError> {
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
            result.ok().map(|(report, content_id)| BufferedFile { batches, report, content_id })
        };
        Vec::from_iter(files.take(MAX_BUFFERED_FILE_COUNT))
            .into_par_iter()
            .map(buffer_file)
            .collect()
    }

    fn merge_reports(
        &self,
        settings: &ReadSettings,
        reports: Vec<(FileReport, LoadId)>,
    ) -> Result<LoadReport, IngestError> {
        let names = reports.iter().filter_map(|(report, _)| report.unchecked_names.as_ref());
        let names = Vec::from_iter(BTreeSet::from_iter(names.flatten().cloned()));
        if !names.is_empty() {
            settings.create_mapping(Partition::default())?.check_presence(&names, true)?;
        }
        let actual = reports.iter().map(|(report, _)| report.row_count).sum();
        if let Some(expected) = settings.options.expect_rows.filter(|&expected| expected != actual)
        {
            return Err(IngestError::RowCount { expected, actual });
        }
        self.check_renamed_columns(&reports)?;
        let has_partitions = reports.iter().any(|(report, _)| !report.partition_values.is_empty());
        let partitioned_ids =
            reports.iter().map(|(report, content_id)| (content_id, &report.partition_values));
        let mut merged = LoadReport {
            content_id: combine_ids(reports.iter().map(|&(_, content_id)| content_id).collect()),
            partitioned_id: has_partitions.then(|| identify_parts(partitioned_ids)),
            inferred_options: IngestOptions::default(),
            notices: Notices::default(),
        };
        merged.notices.add_rows(Notice::EmptyFile, self.empty_file_count);
        let (mut file_count_by_attribute, file_count) = (BTreeMap::<_, u64>::new(), reports.len());
        for (report, _) in reports {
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
    fn check_renamed_columns(&self, reports: &[(FileReport, LoadId)]) -> Result<(), IngestError> {
        let tables = (reports.iter().map(|(report, _)| report).zip(&self.files))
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

    fn read_rows(
        mut reader: RowReader<'_>,
        mut visit: impl FnMut(SourceBatch) -> Result<(), IngestError>,
    ) -> Result<Self, IngestError> {
        let mut row_count = 0;
        for batch in &mut reader {
            let batch = batch?;
            row_count += batch.positions.len() as u64;
            visit(batch)?;
        }
        Ok(Self {
            row_count,
            notices: reader.collect_notices(),
            inferred_options: reader.infer_options(),
            partition_values: reader.list_partition_values(),
            unchecked_names: reader.has_unchecked_columns().then(|| reader.list_column_names()),
        })
    }
}

/// One file keeps its own identifier, with which earlier releases stored it.
fn combine_ids(ids: Vec<LoadId>) -> LoadId {
    if let [id] = ids[..] { id } else { identify_parts(ids.into_iter()) }
}

/// Returns the identifier of a load's `parts`, whatever their order and their file names.
fn identify_parts(parts: impl Iterator<Item = impl Serialize>) -> LoadId {
    let mut texts = Vec::from_iter(parts.map(|part| hex::encode(encode(&part))));
    texts.sort();
    LoadId::from_label(&format!("\0parts {}", texts.join(" ")))
}

fn summarize_names(names: &[String]) -> String {
    match names {
        [first, others @ ..] if others.len() > 2 => {
            format!("{first} and {} other files", others.len())
        }
        _ => names.join(", "),
    }
}
