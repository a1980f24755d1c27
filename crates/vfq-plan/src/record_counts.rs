//! The number of records behind each value of a group, which decides whether it is masked.

use super::Source;
use super::differences::Differences;
use super::query::{Formula, Operation, Term};
use super::result_group::ResultGroup;
use super::subquery::Quantity;

impl ResultGroup<'_> {
    /// Returns, for each of `terms`, the number of records that decides whether it is masked.
    /// With `counts_patients`, the records of one patient count once.
    pub fn count_records(
        &self,
        terms: impl Iterator<Item = Term>,
        counts_patients: bool,
    ) -> Vec<u64> {
        let (mut differences, mut formula_counts) =
            (Differences::new(self, counts_patients), Vec::<u64>::new());
        for Formula { operation, .. } in &self.plan.query.formulas {
            let counts =
                self.list_record_counts(operation, &formula_counts, counts_patients).into_iter();
            let counts = counts.chain(differences.add_formula(operation));
            formula_counts.push(counts.filter(|&count| count > 0).min().unwrap_or(0));
        }
        terms.map(|term| self.get_record_count(term, &formula_counts, counts_patients)).collect()
    }

    /// Returns the record count of each aggregated value that `operation` reads.
    fn list_record_counts(
        &self,
        operation: &Operation,
        formula_counts: &[u64],
        counts_patients: bool,
    ) -> Vec<u64> {
        match *operation {
            Operation::Filter { aggregate, filter_index } => {
                vec![self.count_support(aggregate, Some(filter_index), counts_patients)]
            }
            Operation::OrderStatistic { attribute, filter_index, .. }
            | Operation::HistogramSum { attribute, filter_index }
            | Operation::Dispersion { attribute, filter_index, .. } => {
                let source = (filter_index, Quantity::Histogram(attribute));
                let counts = self.totals.histograms.get(&source);
                let count = counts.map(|counts| counts.values().sum());
                Vec::from_iter(
                    count.map(|count| self.limit_to_patients(count, source, counts_patients)),
                )
            }
            _ => (operation.list_operands().into_iter())
                .map(|term| self.get_record_count(term, formula_counts, counts_patients))
                .collect(),
        }
    }

    fn get_record_count(&self, term: Term, formula_counts: &[u64], counts_patients: bool) -> u64 {
        match term {
            Term::Formula(index) => formula_counts[index],
            Term::Key(_) | Term::Constant { .. } => 0,
            _ => self.count_support(term, None, counts_patients),
        }
    }

    fn count_support(&self, term: Term, filter_index: Option<usize>, counts_patients: bool) -> u64 {
        let source = (filter_index, Quantity::for_term(term, &self.plan.schema));
        self.limit_to_patients(
            self.get_total(term, filter_index).non_null_count,
            source,
            counts_patients,
        )
    }

    /// If the query reads the patient key, its rows without one count as one patient.
    fn limit_to_patients(&self, record_count: u64, source: Source, counts_patients: bool) -> u64 {
        match counts_patients {
            true => self.count_patients(source, record_count).max(1).min(record_count),
            false => record_count,
        }
    }
}
