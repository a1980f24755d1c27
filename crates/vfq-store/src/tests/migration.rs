//! The `rows` files of earlier releases.

use std::fs;

use vfq_core::ids::OwnerId;
use vfq_files::fixtures::get_fixture_path;
use vfq_files::{read_secret_key, read_toml};
use vfq_verify::Trust;

use super::harness::*;
use super::model::run_case;
use crate::LoadMode::{Append, Replace, Upsert};
use crate::testing::{Model, Row, list_batch_rows};
use crate::*;

pub const RELEASES: [(&str, u32); 4] =
    [("network-v1", 2), ("network-v2", 4), ("network-v3", 4), ("network-abfe360", 4)];

fn open_fixture(directory: &str, [key_file, rows_file]: [&str; 2], owner_id: u32) -> Site {
    let (source, copy) = (get_fixture_path(directory), tempfile::tempdir().unwrap());
    fs::copy(source.join(rows_file), copy.path().join("rows")).unwrap();
    let trust: Trust = read_toml(&source.join("trust.toml")).unwrap();
    let key = read_secret_key(&source.join(key_file)).unwrap();
    Site::open(copy, RowHasher::new(&key, trust.network(), OwnerId(owner_id)))
}

pub fn open_release((name, owner_id): (&str, u32)) -> Site {
    open_fixture(&format!("{name}/cluster"), ["keys/clinic.key", "data/clinic/rows"], owner_id)
}

pub fn list_loads(site: &Site) -> Vec<(LoadSummary, Vec<Row>)> {
    let loads = site.store.lock().list_loads(0, usize::MAX);
    let add_rows = |load: LoadSummary| {
        let mut rows = Vec::new();
        let mut collect_rows = |batch: &_| rows.extend(list_batch_rows(batch));
        site.get_snapshot().read_rows(load.stored.rows.clone(), None, &mut collect_rows).unwrap();
        (load, rows)
    };
    loads.into_iter().map(add_rows).collect()
}

#[test]
fn sources_and_identities_stay_valid() {
    for release in &RELEASES[2..] {
        let site = open_release(*release);
        let loads = list_loads(&site);
        assert_eq!(
            Vec::from_iter(loads.iter().map(|(load, _)| load.source.as_deref())),
            ["", "", "pharmacy"].map(Some)
        );
        let (load, rows) = &loads[0];
        let reload = |rows: &[Row]| {
            site.commit(
                &Declaration::default(),
                &[build_keyless(rows)],
                &CommitRequest::new(load.stored.id),
            )
        };
        assert_eq!(reload(rows).unwrap(), LoadOutcome::Duplicate(load.clone()));
        let result = reload(&build_rows(0..2, 40));
        assert!(
            matches!(result, Err(StoreError::Refused(Refusal::OtherValues { .. }))),
            "{result:?}"
        );
    }
}

#[test]
fn rows_without_a_source_must_be_assigned_and_adopt_keys_in_one_replace() {
    let mut site = open_fixture("loads-v4", ["clinic.key", "rows"], 1);
    let claims = LoadBatch { keys: vec![1, 2, 3], ..build_keyless(&list_loads(&site)[0].1) };
    let declare_claims = |mode| Declaration { source: "claims".into(), ..declare(mode, true, 1) };
    let refusal = site.refuse_batch(&declare_claims(Replace), &claims);
    assert_eq!(refusal, Refusal::UnassignedLoads { load_count: 4, first_load_number: 1 });
    site.assign_loads(&[1], "claims").unwrap();
    site.assign_loads(&[2, 3, 4], "").unwrap();
    assert!(matches!(
        site.refuse_batch(&declare_claims(Upsert), &claims),
        Refusal::OtherKey { .. }
    ));

    let logged = site.logged;
    assert_eq!(site.store_batch(&declare_claims(Replace), &claims).unchanged_count, 3);
    assert_eq!(site.store_batch(&declare_claims(Append), &claims).unchanged_count, 3);
    assert_eq!(
        (site.logged.position, site.logged.row_log_root),
        (Position { rowless_count: 4, ..logged.position }, logged.row_log_root)
    );
    site.undo(4, false).unwrap();
    assert_eq!(site.list_rows().len(), 8);
}

#[test]
fn random_operations_on_each_release_match_the_model() {
    for (seed, release) in (100..112).zip(RELEASES.into_iter().cycle()) {
        let (mut site, mut model) = (open_release(release), Model::new(seed));
        let legacy_count = list_loads(&site).len();
        for (load, rows) in list_loads(&site) {
            let source = load.source.unwrap_or(["pharmacy", ""][load.number as usize % 2].into());
            model.add_legacy_load(&source, rows);
            site.assign_loads(&[load.number], &source).unwrap();
        }
        list_loads(&site)[legacy_count..].iter().for_each(|_| model.skip_load());
        run_case(site, model, seed, 60);
    }
}

#[test]
fn declared_loads_of_format_4_open_whole_or_report_what_is_damaged() {
    let mut site = open_release(("network-v4", 4));
    let (original, logged, reset_count) = (site.read_file(), site.logged, site.reset_count);
    let (rows, loads) = (site.list_rows(), site.get_snapshot().loads);
    assert_eq!((rows.len(), loads.len()), (6, 10));
    let mut loss_count = 0;
    for offset in (0..original.len()).step_by(5) {
        (site.logged, site.reset_count) =
            (LoadDigest { retraction_digest: None, ..logged }, reset_count);
        site.restore_file(&original);
        if site.flip_bit(offset).is_none() {
            assert_eq!(site.list_rows(), rows, "offset {offset}");
            assert_eq!(site.get_snapshot().loads.get_chain().len(), loads.len(), "offset {offset}");
        } else if site.reset_log().is_none() {
            // One load is lost, and none has over three live rows.
            let actual = site.list_rows();
            assert!(actual.len() + 3 >= rows.len(), "offset {offset}");
            assert!(actual.iter().all(|row| rows.contains(row)), "offset {offset}");
            assert!(actual.is_sorted_by(|left, right| left < right), "offset {offset}");
            loss_count += 1;
        }
    }
    assert!(loss_count > 100, "{loss_count}");
}
