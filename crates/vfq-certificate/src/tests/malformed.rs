//! The test vector, and changes to its certificate and to its statement.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::AGE;
use vfq_core::encoding::{decode, encode};
use vfq_core::predicate::Predicate;
use vfq_core::schema::Attribute;
use vfq_files::fixtures::get_fixture_path;
use vfq_row_proof::{ListKind, RootContext, SegmentSummary};

use super::period::{Claim, LoggedPeriod, count_rows};
use crate::certificate::Certificate;
use crate::*;

/// Returns the content of `fixtures/certificate-v2.bin`. Its first root has retractions. It appends
/// rows and then retractions, and its claims read several column groups at three versions.
fn read_vector() -> (LoggedPeriod, Vec<Claim>, Vec<u8>) {
    decode(&std::fs::read(get_fixture_path("certificate-v2.bin")).unwrap()).unwrap()
}

#[test]
fn certificate_fixture_verifies() {
    let (period, claims, certificate) = read_vector();
    assert_eq!(period.verify_claims(&claims, &certificate), Ok(()));
}

#[test]
fn mutated_certificates_are_rejected() {
    let (period, claims, certificate) = read_vector();
    let (_, proofs): Certificate = decode(&certificate).unwrap();
    let rounds_start = proofs[0].rounds.as_ptr().addr() - certificate.as_ptr().addr();
    let rounds = rounds_start..rounds_start + proofs[0].rounds.len();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for (range, count) in
        [(0..rounds.start, 40), (rounds.clone(), 40), (rounds.end..certificate.len(), 20)]
    {
        for _ in 0..count {
            let (mut mutated, index) = (certificate.clone(), rng.random_range(range.clone()));
            mutated[index] ^= 1 << rng.random_range(0..8);
            assert!(period.verify_claims(&claims, &mutated).is_err(), "index {index}");
            assert!(
                period.verify_claims(&claims, &certificate[..index]).is_err(),
                "length {index}"
            );
        }
    }
    let extended_rounds = [proofs[0].rounds, &[0]].concat();
    for edit_index in 0..5 {
        let (mut version, mut proofs): Certificate = decode(&certificate).unwrap();
        match edit_index {
            0 => proofs.clear(),
            1 => proofs[0].arguments.clear(),
            2 => proofs[0].arguments.extend_from_within(..),
            3 => version = 0,
            _ => proofs[0].rounds = &extended_rounds,
        }
        assert!(period.verify_claims(&claims, &encode(&(version, proofs))).is_err());
    }
}

#[test]
fn certificate_is_bound_to_its_statement() {
    let (period, claims, certificate) = read_vector();
    let edits: [fn(&mut LoggedPeriod, &mut Vec<Claim>); 10] = [
        |period, _| period.appended[1].0 = ListKind::Rows,
        |period, _| period.id += 1,
        |period, _| period.first_root.owner.0 += 1,
        |period, _| period.first_root.network.0.0[0] ^= 1,
        |period, _| period.first_root.row_count += 1,
        |period, _| period.appended.swap(0, 1),
        |period, _| period.appended.push(period.appended[0].clone()),
        |_, claims| _ = claims.pop(),
        |_, claims| claims[0].1 = (claims[0].1 + 1) % 3,
        |_, claims| claims.push((count_rows(Predicate::FALSE), 0, Vec::new())),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let (mut period, mut claims) = (period.clone(), claims.clone());
        edit(&mut period, &mut claims);
        assert!(period.verify_claims(&claims, &certificate).is_err(), "edit {index}");
    }
}

#[test]
fn version_beyond_the_appended_segments_is_refused() {
    let period = read_vector().0;
    let scan = count_rows(Predicate::In(AGE, Default::default()));
    let scan = &ScanPreparer::new(&period.schema).prepare_scan(&scan).unwrap();
    let mut statement = Statement::new(period.id, period.first_root, &period.appended);
    let result = statement.add_result(ScanResult { scan, version: 3, cells: &[] });
    assert_eq!(result, Err(StatementError::UnknownVersion { version: 3, appended_count: 2 }));
}

#[test]
fn certificate_of_the_first_version_is_refused() {
    type Vector = ((Vec<Attribute>, u64, RootContext, Vec<SegmentSummary>), Vec<Claim>, Vec<u8>);
    let bytes = std::fs::read(get_fixture_path("certificate-v1.bin")).unwrap();
    let ((schema, id, first_root, appended), claims, certificate): Vector = decode(&bytes).unwrap();
    let appended = appended.into_iter().map(|segment| (ListKind::Rows, segment)).collect();
    let period = LoggedPeriod { schema, id, first_root, appended };
    assert_eq!(period.verify_claims(&claims, &certificate), Err(VerifyError::Malformed));
}
