//! Hive partitions: a directory named `NAME=VALUE` supplies a column to the files below it.

use std::io;
use std::path::{Component, Path, PathBuf};

use percent_encoding::percent_decode_str;

use crate::columns::{find_matches, is_similar_name};

/// How Hive, Spark and Arrow write NULL in a directory name.
const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

/// The columns that the directories of one file supply. An empty value is NULL.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Partition {
    pub names: Vec<String>,
    pub values: Vec<String>,
}

impl Partition {
    /// Parses the directories of `file_paths`. Of two similar names, that of the earlier path is used,
    /// and then the innermost.
    pub fn from_paths(file_paths: &[&Path]) -> Self {
        let mut partition = Self::default();
        let decode_text = |text| percent_decode_str(text).decode_utf8_lossy().trim().to_owned();
        for directory in file_paths.iter().flat_map(|path| path.ancestors().skip(1)) {
            let text = directory.file_name().and_then(|name| name.to_str()).unwrap_or_default();
            let Some((name, value)) = text.split_once('=') else { continue };
            let name = decode_text(name);
            if !name.is_empty()
                && !partition.names.iter().any(|other| is_similar_name(other, &name))
            {
                partition.names.push(name);
                partition.values.push(decode_text(if value == NULL_VALUE { "" } else { value }));
            }
        }
        partition
    }

    /// Returns the value of the column `name`.
    pub fn find_value(&self, name: &str) -> Option<&str> {
        find_matches(&self.names, name).first().map(|&index| self.values[index].as_str())
    }

    /// Returns the file's own `names`, followed by the columns that only its directories supply.
    pub fn extend_names(&self, names: &[String]) -> Vec<String> {
        let added_names = self.names.iter().filter(|name| find_matches(names, name).is_empty());
        names.iter().chain(added_names).cloned().collect()
    }
}

/// What the directories of one file supply, for each reading of its path.
#[derive(Default)]
pub(crate) struct PathPartitions {
    /// A link can lead into a partition, or out of one to a store of files, so both paths count.
    pub resolved: Partition,
    /// Of the path through which the file was reached.
    pub written: Partition,
    /// As releases of format 4 read it, with the directories that `..` leaves.
    pub legacy: Partition,
}

impl PathPartitions {
    pub fn new(written_path: &Path, real_path: &Path) -> io::Result<Self> {
        let absolute_path = std::path::absolute(written_path)?;
        let mut written_path = PathBuf::new();
        for component in absolute_path.components() {
            written_path.push(component);
            if component == Component::ParentDir {
                written_path = written_path.canonicalize()?;
            }
        }
        Ok(Self {
            resolved: Partition::from_paths(&[real_path, &written_path]),
            written: Partition::from_paths(&[&written_path]),
            legacy: Partition::from_paths(&[&absolute_path]),
        })
    }
}
