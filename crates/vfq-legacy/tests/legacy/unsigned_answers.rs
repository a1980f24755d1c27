//! Files of version 1, which anyone can edit.

use anyhow::Result;
use vfq_files::fixtures::get_fixture_path;
use vfq_legacy::answer::{FORMAT_V1, UnsignedAnswer};
use vfq_verify::answer::{Basis, VerifiedAnswer};

use crate::{assert_rejected, format_cells, list_exclusions, read_trust, verify_file};

pub fn read_fixture(name: &str) -> UnsignedAnswer {
    FORMAT_V1.read(&get_fixture_path("answers-v1").join(name)).unwrap()
}

fn verify_answer(saved: &UnsignedAnswer) -> Result<VerifiedAnswer> {
    verify_file(&FORMAT_V1.encode(saved), &read_trust("answers-v1/trust.toml"))
}

#[test]
fn version1_fixture_excludes_the_owners_that_failed_a_cross_check() {
    let mut saved = read_fixture("cross-check.vfq");
    let answer = verify_answer(&saved).unwrap();
    assert_eq!((format_cells(&answer), answer.basis()), ("252".into(), Basis::OnDemandBounded));
    assert_eq!(list_exclusions(&answer), ["1 cross_check_failed", "2 cross_check_failed"]);

    let statement = &mut saved.statements[0];
    statement.cross_checks[0].view = statement.views[0];
    assert_rejected(verify_answer(&saved), "cannot cross-check");
    saved.statements[0].cross_checks.clear();
    assert_rejected(verify_answer(&saved), "the plans have 1 scans");
    saved.scans.truncate(1);
    assert_eq!(verify_answer(&saved).unwrap().basis(), Basis::OnDemand);
}

#[test]
fn version1_fixture_ranks_codes_by_prefix_bounds() {
    let mut saved = read_fixture("prefix-bound.vfq");
    let answer = verify_answer(&saved).unwrap();
    let counts = answer.table().rows.iter().map(|row| row.record_counts[1]);
    assert_eq!(Vec::from_iter(counts), [48_080, 24_320, 16_080]);

    saved.statements[0].sql += "0";
    assert_rejected(verify_answer(&saved), "unopened prefix");
    saved.statements[0].sql = "SELECT COUNT(*) FROM records".into();
    assert_rejected(verify_answer(&saved), "prefix bound does not apply");
}
