//! Weighted code lists, synthetic or read from a file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rand::seq::{SliceRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::weighted::WeightedAliasIndex;
use serde::Deserialize;
use vfq_core::schema::ValueType;
use vfq_core::value::Value;

use super::draws::{AliasTable, AliasTables};

const DIAGNOSIS_CATEGORY_COUNT: usize = 1_900;
const DIAGNOSIS_CODE_COUNT: usize = 16_000;
/// Real codes that head the synthetic lists, so that familiar example queries find rows.
const COMMON_DIAGNOSES: [&str; 8] =
    ["I10", "E11.9", "E78.5", "J45.909", "F32.9", "I48.91", "K21.9", "E11.65"];
const COMMON_DRUGS: [&str; 6] = ["C10AA05", "A10BA02", "C09AA03", "A02BC01", "N02BE01", "J01CA04"];

/// Codes in ascending order, each with a relative frequency.
pub struct CodeList {
    /// The codes, followed by NULL.
    dictionary: Arc<[Value]>,
    weights: Vec<f64>,
    distribution: WeightedAliasIndex<f32>,
}

/// The tables from which rows draw the codes of a [`CodeList`].
pub(super) struct CodeTables {
    pub aliases: AliasTables,
    pub all_codes: AliasTable,
    /// One for each prefix, in ascending order.
    pub by_prefix: Vec<AliasTable>,
    prefix_ranges: Vec<Range<usize>>,
}

#[derive(Deserialize)]
struct CodeRecord {
    code: String,
    weight: f64,
}

impl CodeList {
    /// Returns the number of codes.
    pub fn code_count(&self) -> usize {
        self.weights.len()
    }

    /// Returns the code at `index`, which must be below `code_count`.
    pub fn get_code(&self, index: usize) -> &str {
        self.dictionary[index].as_text().expect("index is below code_count")
    }

    /// Draws the index of a code in proportion to its weight.
    pub fn sample_index(&self, rng: &mut impl Rng) -> usize {
        rng.sample(&self.distribution)
    }

    /// Reads a CSV file with the header `code,weight`. Codes of weight 0 are skipped.
    pub(super) fn read_file(path: &Path, value_type: &ValueType) -> anyhow::Result<Self> {
        let ValueType::Code { system, .. } = value_type else {
            anyhow::bail!("{value_type} is not a code type");
        };
        let read_weights = || {
            let mut weights = BTreeMap::<String, f64>::new();
            for record in
                csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?.deserialize()
            {
                let CodeRecord { code, weight } = record?;
                let code = system.normalize_code(&code);
                ensure!(
                    value_type.admits(&Value::Text(code.clone())),
                    "{code:?} is not an {value_type}"
                );
                ensure!(
                    (0.0..1e18).contains(&weight),
                    "weight {weight} of {code} is not in 0..1e18"
                );
                if weight > 0.0 {
                    *weights.entry(code.into()).or_default() += weight;
                }
            }
            ensure!(!weights.is_empty(), "no code has a positive weight");
            Ok(weights)
        };
        read_weights().map(Self::new).with_context(|| format!("code list {}", path.display()))
    }

    /// Builds ICD-10-CM-shaped codes. The list is the same for every seed.
    pub(super) fn generate_diagnoses() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let categories = index::sample(&mut rng, 26 * 100, DIAGNOSIS_CATEGORY_COUNT).into_vec();
        let mut codes = BTreeSet::new();
        for category in categories.into_iter().cycle() {
            let letter = char::from(b'A' + (category / 100) as u8);
            let suffix = match rng.random_range(0..10) {
                0..5 => format!("{}", rng.random_range(0..10)),
                5..8 => format!("{:02}", rng.random_range(0..100)),
                8 => format!("{:03}", rng.random_range(0..1_000)),
                _ => format!("{:03}A", rng.random_range(0..1_000)),
            };
            codes.insert(format!("{letter}{:02}.{suffix}", category % 100));
            if codes.len() == DIAGNOSIS_CODE_COUNT {
                break;
            }
        }
        Self::with_skewed_weights(&COMMON_DIAGNOSES, codes, &mut rng)
    }

    /// Builds ATC-shaped codes. The list is the same for every seed.
    pub(super) fn generate_drugs() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let mut codes = BTreeSet::new();
        for anatomical in "ABCDGHJLMNPRSV".chars() {
            for therapeutic in 1..=rng.random_range(4..=10) {
                for pharmacological in ('A'..).take(rng.random_range(1..=5)) {
                    for chemical in ('A'..).take(rng.random_range(1..=5)) {
                        let class =
                            format!("{anatomical}{therapeutic:02}{pharmacological}{chemical}");
                        let substances = 1..=rng.random_range(1..=8);
                        codes.extend(substances.map(|substance| format!("{class}{substance:02}")));
                    }
                }
            }
        }
        Self::with_skewed_weights(&COMMON_DRUGS, codes, &mut rng)
    }

    /// Returns the codes followed by NULL, as a column's dictionary.
    pub(super) fn dictionary(&self) -> &Arc<[Value]> {
        &self.dictionary
    }

    /// Returns the index ranges of the codes that share their first `prefix_length` characters.
    pub(super) fn list_prefix_ranges(&self, prefix_length: usize) -> Vec<Range<usize>> {
        let get_prefix = |index: usize| self.get_code(index).get(..prefix_length);
        let indexes: Vec<_> = (0..self.code_count()).collect();
        indexes
            .chunk_by(|&left, &right| get_prefix(left) == get_prefix(right))
            .map(|chunk| chunk[0]..chunk[0] + chunk.len())
            .collect()
    }

    /// Builds the tables of all codes, and of each prefix of `prefix_length` characters.
    pub(super) fn build_tables(&self, prefix_length: usize) -> CodeTables {
        let (mut aliases, prefix_ranges) =
            (AliasTables::default(), self.list_prefix_ranges(prefix_length));
        let mut add_table = |range| aliases.add_table(&self.weights, range);
        let all_codes = add_table(0..self.code_count());
        let by_prefix = prefix_ranges.iter().cloned().map(add_table).collect();
        CodeTables { aliases, all_codes, by_prefix, prefix_ranges }
    }

    fn new(weight_by_code: BTreeMap<String, f64>) -> Self {
        let codes = weight_by_code.keys().map(|code| code.as_str().into());
        let weights: Vec<_> = weight_by_code.values().copied().collect();
        let total: f64 = weights.iter().sum();
        let shares = weights.iter().map(|weight| (weight / total) as f32).collect();
        Self {
            dictionary: codes.chain([Value::Null]).collect(),
            distribution: WeightedAliasIndex::new(shares).expect("shares add up to 1"),
            weights,
        }
    }

    /// Ranks `common_codes` first and `codes` at random. Under the Zipf-Mandelbrot law used, the
    /// top 100 codes have half of the weight and the top 1,000 nine tenths.
    fn with_skewed_weights(
        common_codes: &[&str],
        codes: BTreeSet<String>,
        rng: &mut impl Rng,
    ) -> Self {
        let mut codes: Vec<_> =
            codes.into_iter().filter(|code| !common_codes.contains(&code.as_str())).collect();
        codes.shuffle(rng);
        let ranked = common_codes.iter().map(|&code| code.to_owned()).chain(codes);
        Self::new(ranked.zip(100..).map(|(code, rank)| (code, f64::from(rank).powi(-2))).collect())
    }
}

impl CodeTables {
    /// Returns the index into `by_prefix` of the code at `code_index`.
    pub fn find_prefix(&self, code_index: usize) -> usize {
        self.prefix_ranges.partition_point(|range| range.end <= code_index)
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::{DIAGNOSIS_CODE, build_base_schema};

    use super::*;

    #[test]
    fn synthetic_lists_have_realistic_size_and_skew() {
        let diagnoses = CodeList::generate_diagnoses();
        assert!(diagnoses.code_count() >= 15_000);
        assert!((1_900..=2_000).contains(&diagnoses.list_prefix_ranges(3).len()));
        assert!(CodeList::generate_drugs().code_count() >= 3_000);

        let mut weights = diagnoses.weights;
        weights.sort_by(|left, right| right.total_cmp(left));
        let compute_share =
            |count| weights[..count].iter().sum::<f64>() / weights.iter().sum::<f64>();
        assert!((0.48..0.52).contains(&compute_share(100)));
        assert!((0.88..0.92).contains(&compute_share(1_000)));
    }

    #[test]
    fn reads_a_code_file_and_names_a_bad_code() {
        let value_type = &build_base_schema()[DIAGNOSIS_CODE.index()].value_type;
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "code,weight\nI10,3\nE119,1\nA00.0,0\n").unwrap();
        let list = CodeList::read_file(file.path(), value_type).unwrap();
        assert_eq!(*list.dictionary, ["E11.9".into(), "I10".into(), Value::Null]);

        std::fs::write(&file, "code,weight\nE11.9999999,1\n").unwrap();
        let error = CodeList::read_file(file.path(), value_type).err().unwrap();
        assert!(format!("{error:#}").contains("E11.9999999"));
    }
}
