//! Damage at any byte, repairs, backups, resets, undos and erasures of several sources, together
//! and on top of the files of earlier releases, compared with the model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::harness::{Site, build_keyless};
use super::migration::{RELEASES, list_loads, open_release};
use super::model::run_operation;
use crate::format::KeyStorage;
use crate::load_index::LoadIndex;
use crate::load_list::LoadEntry;
use crate::testing::{Effect, Model, Operation, Row, erase_retractions};
use crate::*;

const SOURCES: [&str; 2] = ["", "pharmacy"];
const STEP_COUNT: usize = 40;

/// What the operator runs to repeat a load.
enum Command {
    Legacy {
        id: LoadId,
        source: String,
        rows: Vec<Row>,
    },
    Assign {
        number: u64,
        source: String,
    },
    Operation(Operation),
    /// The load precedes a reset that has lost rows.
    Unavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Repair,
    LegacyRepair,
    ErasedRepair,
    Restore,
    Reset,
    AcceptedReset,
    IntactSource,
    CompletedReplace,
}

struct Case {
    site: Site,
    model: Model,
    random: ChaCha8Rng,
    /// One for each stored load.
    commands: Vec<Command>,
    /// The number of stored loads before the model's first.
    first_index: usize,
    /// The number of loads at the last erasure or lossy reset. Their repetition can fail.
    rewritten_count: usize,
    backup: Vec<u8>,
    events: BTreeMap<Event, usize>,
    context: String,
}

impl Case {
    fn new(seed: u64) -> Self {
        let release = RELEASES.get(seed as usize % (2 * RELEASES.len()));
        let mut site = release.map_or_else(Site::new, |release| open_release(*release));
        let (mut model, mut commands) = (Model::new(seed), Vec::new());
        let mut assignments = Vec::new();
        for (load, rows) in list_loads(&site) {
            let source = load.source.clone().unwrap_or(SOURCES[load.number as usize % 2].into());
            model.add_legacy_load(&source, rows.clone());
            if load.source.is_none() {
                site.assign_loads(&[load.number], &source).unwrap();
                assignments.push(Command::Assign { number: load.number, source });
            }
            let source = load.source.unwrap_or_default();
            commands.push(Command::Legacy { id: load.stored.id, source, rows });
        }
        assignments.iter().for_each(|_| model.skip_load());
        commands.extend(assignments);
        Self {
            backup: site.read_file(),
            site,
            model,
            random: ChaCha8Rng::seed_from_u64(seed),
            commands,
            first_index: 0,
            rewritten_count: 0,
            events: BTreeMap::new(),
            context: String::new(),
        }
    }

    fn run_step(&mut self) {
        let mut operation = self.model.generate_operation();
        let expected = self.model.apply_operation(&operation);
        if let Operation::Undo { number, .. } = &mut operation {
            *number += self.first_index as u64;
        }
        let actual = run_operation(&self.site, &operation, 7);
        assert_eq!(actual, Some(expected), "{}: {operation:?}", self.context);
        if expected == Effect::Stored {
            self.commands.push(Command::Operation(operation));
        }
        self.site.publish();
        match self.random.random_range(0..30) {
            0 | 1 => self.backup = self.site.read_file(),
            2 => self.erase_retractions(),
            3 => {
                assert_eq!(self.site.reset_log(), None, "{}", self.context);
                self.backup = self.site.read_file();
            }
            4 => {
                self.site.restore_file(&self.backup);
                assert!(self.repeat_missing_loads(), "{}", self.context);
                self.count_event(Event::Restore);
            }
            5..10 => self.repair_damage(),
            10 | 11 => self.reset_after_damage(),
            _ => {}
        }
        self.site.publish();
        assert_eq!(self.site.list_rows(), self.model.list_rows(), "{}", self.context);
    }

    fn erase_retractions(&mut self) {
        erase_retractions(&self.site, u64::MAX).unwrap();
        self.model.erase_retractions();
        (self.backup, self.rewritten_count) = (self.site.read_file(), self.commands.len());
    }

    fn count_event(&mut self, event: Event) {
        *self.events.entry(event).or_default() += 1;
    }

    fn count_listed_loads(&self) -> usize {
        self.site.get_snapshot().loads.get_chain().len()
    }

    /// Flips a bit or zeroes a range, and returns whether the store reports a loss.
    fn damage_file(&mut self) -> bool {
        let mut bytes = self.site.read_file();
        if !bytes.is_empty() {
            let start = self.random.random_range(0..bytes.len());
            let end = bytes.len().min(start + self.random.random_range(1..600));
            match self.random.random_ratio(2, 3) {
                true => bytes[start] ^= 1 << self.random.random_range(0..8),
                false => bytes[start..end].fill(0),
            }
        }
        self.site.restore_file(&bytes).is_some()
    }

    fn run_command(&self, index: usize) -> Option<Effect> {
        let site = &self.site;
        let result = match &self.commands[index] {
            Command::Operation(operation) => return run_operation(site, operation, 7),
            Command::Unavailable => return None,
            Command::Assign { number, source } => {
                site.run_load(|| assign_loads(site, &[*number], source)).map(drop)
            }
            Command::Legacy { id, source, rows } => {
                let (source, mode) = (source.clone(), Some(LoadMode::Append));
                let declaration = Declaration { source, mode, ..Declaration::default() };
                let commit = |confirm_code| {
                    let request = CommitRequest { confirm_code, ..CommitRequest::new(*id) };
                    site.commit(&declaration, &[build_keyless(rows)], &request)
                };
                match commit(None) {
                    Ok(LoadOutcome::Refused(plan)) => commit(Some(plan.confirm_code)).map(drop),
                    result => result.map(drop),
                }
            }
        };
        result.ok().map(|()| Effect::Stored)
    }

    /// Repeats the first load that is not listed until all are. Returns false if one fails.
    fn repeat_missing_loads(&mut self) -> bool {
        while self.count_listed_loads() < self.commands.len() {
            let index = self.count_listed_loads();
            if self.run_command(index) != Some(Effect::Stored) || self.count_listed_loads() <= index
            {
                return false;
            }
        }
        self.site.store.lock().loss().is_none()
    }

    /// The later steps check the keys and the identities.
    fn repair_damage(&mut self) {
        let (original, logged) = (self.site.read_file(), self.site.logged);
        let before = self.site.get_snapshot().loads;
        let has_loss = self.damage_file();
        let (loads, index) = (self.site.get_snapshot().loads, self.count_listed_loads());
        let is_legacy = matches!(self.commands.get(index), Some(Command::Legacy { .. }));
        let is_lost =
            |load: &&Arc<LoadEntry>| loads.iter().all(|other| other.extent != load.extent);
        let missing_loads = Vec::from_iter(before.iter().filter(is_lost));
        // No root covers an empty load, and only its record has the identity of a legacy one.
        let is_repairable = has_loss
            && missing_loads.iter().all(|load| !load.is_empty())
            && (!is_legacy || missing_loads.len() == 1);
        // A load before an erasure can need erased rows. Otherwise its record restores its keys.
        let may_fail = index < self.rewritten_count;
        let is_repairable = is_repairable
            && (!may_fail
                || missing_loads.len() == 1
                    && loads.find_missing_load().is_some_and(|load| {
                        !load.header.is_erased || load.header.key_storage == KeyStorage::Merged
                    }));
        if !is_repairable {
            assert!(
                has_loss || self.site.list_rows() == self.model.list_rows(),
                "{}",
                self.context
            );
            assert_eq!(self.site.restore_file(&original), None, "{}", self.context);
            return;
        }
        if !self.repeat_missing_loads() {
            assert!(may_fail, "{}: load index {index}", self.context);
            assert_eq!(self.site.restore_file(&original), None, "{}", self.context);
            return;
        }
        self.site.publish();
        if may_fail {
            self.erase_retractions();
            self.count_event(Event::ErasedRepair);
        }
        assert_eq!((self.site.logged, self.site.restart()), (logged, None), "{}", self.context);
        self.count_event(if is_legacy { Event::LegacyRepair } else { Event::Repair });
    }

    /// Follows the procedure for lost files, and then continues with a cleared store.
    fn reset_after_damage(&mut self) {
        let (original, before) = (self.site.read_file(), self.site.get_snapshot().loads);
        if !self.damage_file() {
            assert_eq!(self.site.restore_file(&original), None, "{}", self.context);
            return;
        }
        // A repair counts as lost if the damage has destroyed its confirmation.
        let after = LoadIndex::read(&self.site.get_path()).unwrap();
        let is_lost = |index: usize| {
            after.unverified_replacements.contains(&before[index].get_change_index())
                || after.loads.iter().all(|load| load.extent != before[index].extent)
        };
        let lost_indexes = Vec::from_iter((0..before.len()).filter(|&index| is_lost(index)));
        let mut lost_sources = BTreeSet::new();
        for &index in &lost_indexes {
            match before[index].header.source.get_name() {
                Some(source) if !matches!(self.commands[index], Command::Assign { .. }) => {
                    lost_sources.insert(source);
                }
                _ => lost_sources.extend(SOURCES),
            }
        }
        if let Some(loss) = self.site.reset_log() {
            assert_eq!(loss, RowLoss::Outdated, "{}", self.context);
            self.site.store.lock().accept_backup().unwrap();
            assert_eq!(self.site.reset_log(), None, "{}", self.context);
            self.count_event(Event::AcceptedReset);
        } else {
            let unexpected = subtract_rows(self.site.list_rows(), self.model.list_rows());
            assert_eq!(unexpected, [], "{}", self.context);
            self.count_event(Event::Reset);
        }
        assert_eq!(self.site.restart(), None, "{}", self.context);

        let undos = before.list_undos();
        let is_active = |index: usize| undos[index].is_none() && before[index].has_input();
        let lacks_old_load = lost_indexes[0] < self.first_index;
        for source in SOURCES {
            let is_selected = |&index: &usize| {
                is_active(index) && before[index].header.source.get_name() == Some(source)
            };
            let indexes = Vec::from_iter((self.first_index..before.len()).filter(is_selected));
            let is_complete_export = |&index: &usize| {
                before[index].get_declaration().is_some_and(|load| {
                    load.mode == LoadMode::Replace && load.range == DateRange::default()
                })
            };
            let export_index = indexes.iter().copied().rfind(is_complete_export);
            let mut is_restored = export_index > lost_indexes.last().copied();
            for index in indexes.into_iter().filter(|&index| !is_lost(index)) {
                if let Command::Operation(operation) = &self.commands[index] {
                    let effect = run_operation(&self.site, operation, 7).unwrap();
                    self.site.publish();
                    is_restored &= effect != Effect::Refused || Some(index) < export_index;
                    let is_intact = !lost_sources.contains(source);
                    assert!(!is_intact || effect == Effect::Duplicate, "{}", self.context);
                }
            }
            if !lost_sources.contains(source) {
                self.count_event(Event::IntactSource);
            } else if is_restored && !lacks_old_load {
                self.count_event(Event::CompletedReplace);
            } else {
                let export =
                    self.model.export_source(source, (1 << 40) + self.site.reset_count as i64);
                let effect = run_operation(&self.site, &export, 7);
                // A lost assignment must be repeated first.
                if effect == Some(Effect::Refused) && lost_sources.len() == SOURCES.len() {
                    return self.clear_store();
                }
                assert_eq!(effect, Some(Effect::Stored), "{}", self.context);
                self.site.publish();
            }
        }
        assert_eq!(self.site.list_rows(), self.model.list_rows(), "{}", self.context);
        self.clear_store();
    }

    fn clear_store(&mut self) {
        let (site, row_count) = (&self.site, self.site.list_rows().len() as u64);
        site.run_load(|| clear_rows(site, row_count)).unwrap();
        self.site.publish();
        self.first_index = self.count_listed_loads();
        self.commands = Vec::from_iter((0..self.first_index).map(|_| Command::Unavailable));
        (self.backup, self.rewritten_count) = (self.site.read_file(), self.first_index);
        self.model = Model::new(self.random.random());
    }
}

/// Returns the multiset difference.
fn subtract_rows(mut rows: Vec<Row>, other_rows: Vec<Row>) -> Vec<Row> {
    for other in other_rows {
        rows.iter().position(|row| *row == other).map(|index| rows.swap_remove(index));
    }
    rows
}

#[test]
fn random_recoveries_match_the_model() {
    let seed_count = std::env::var("VFQ_SEED_COUNT").map_or(96, |count| count.parse().unwrap());
    let run_case = |seed| {
        let mut case = Case::new(seed);
        for step in 0..STEP_COUNT {
            case.context = format!("seed {seed}, step {step}");
            case.run_step();
        }
        case.events
    };
    let cases: Vec<_> = (0..seed_count).into_par_iter().map(run_case).collect();
    use Event::*;
    for event in [
        Repair,
        LegacyRepair,
        ErasedRepair,
        Restore,
        Reset,
        AcceptedReset,
        IntactSource,
        CompletedReplace,
    ] {
        let count: usize = cases.iter().filter_map(|events| events.get(&event)).sum();
        assert!(count as u64 > seed_count / 32, "only {count} of {event:?}");
    }
}
