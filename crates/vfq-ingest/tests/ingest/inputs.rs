//! Compressed files, several files, directories and partitions as the input of one load.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;

use flate2::write::GzEncoder;
use tempfile::TempDir;
use vfq_files::fixtures::get_fixture_path;
use vfq_ingest::{
    InputIds, KeySecret, LoadInput, LoadReport, Position, RecordLocations, describe_parts,
};
use vfq_store::{ContentHasher, LoadId, LoadSummary, StoredLoad};

use crate::support::*;

const CLAIMS: &str = "id,age\nK1,40\nK2,50\n";

/// The result of reading an input.
struct Outcome {
    /// The values other than NULL of each row.
    rows: Vec<String>,
    keys: Vec<u128>,
    report: LoadReport,
}

impl Outcome {
    fn get_content_id(&self) -> LoadId {
        InputIds::new(&self.report.parts).legacy_ids[0]
    }
}

/// Writes `files` to a directory, and reads the space-separated `arguments` in it. A content of
/// `-> TARGET` makes a symbolic link.
fn read_files(files: &[(&str, &[u8])], arguments: &str, flags: &str) -> Result<Outcome, String> {
    let directory = TempDir::new().unwrap();
    for (name, content) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        match content.strip_prefix(b"-> ") {
            Some(target) => symlink(str::from_utf8(target).unwrap(), path).unwrap(),
            None => fs::write(path, content).unwrap(),
        }
    }
    let paths = Vec::from_iter(arguments.split(' ').map(|name| directory.path().join(name)));
    let (settings, mut rows, mut keys) =
        (create_settings(&parse_options(flags)), Vec::new(), Vec::new());
    let report = LoadInput::open(&paths, None).and_then(|input| {
        input.read_batches(&settings, |_, batch| {
            let records = batch.records;
            rows.extend((0..records.rows.row_count).map(|row_index| {
                let fields = settings.attributes.iter().map(|(id, attribute)| {
                    attribute.value_type.format_value(&records.rows.get_value(*id, row_index))
                });
                Vec::from_iter(fields.filter(|field| !field.is_empty())).join("|")
            }));
            keys.extend(records.keys);
            Ok(())
        })
    });
    report.map(|report| Outcome { rows, keys, report }).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_refusal(result: Result<Outcome, String>, expected: &str) {
    let message = result.err().expect("the input is refused");
    assert!(message.contains(expected), "{message}");
}

fn compress_with_gzip(content: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

fn compress_with_zstandard(content: &[u8]) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 0).unwrap();
    encoder.include_checksum(true).unwrap();
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn compressed_file_has_the_rows_and_the_identity_of_its_content() {
    let parquet = fs::read(get_fixture_path("data-files/duckdb.parquet")).unwrap();
    for content in [CLAIMS.as_bytes(), b"\xef\xbb\xbf{\"age\":4}\n", &parquet] {
        let plain = read_files(&[("a", content)], "a", "").unwrap();
        assert_eq!(plain.get_content_id(), ContentHasher::new(content).finish().unwrap());
        let (start, end) = content.split_at(9);
        for compress in [compress_with_gzip, compress_with_zstandard] {
            for bytes in [compress(content), [compress(start), compress(end)].concat()] {
                let outcome = read_files(&[("a", &bytes)], "a", "").unwrap();
                assert_eq!(
                    (&outcome.rows, outcome.get_content_id()),
                    (&plain.rows, plain.get_content_id())
                );
            }
        }
    }
}

#[test]
fn refuses_every_truncation_and_a_wrong_checksum_of_a_compressed_file() {
    for mut bytes in
        [compress_with_gzip, compress_with_zstandard].map(|compress| compress(CLAIMS.as_bytes()))
    {
        for size in 4..bytes.len() {
            assert_refusal(read_files(&[("a", &bytes[..size])], "a", ""), "incomplete or damaged");
        }
        *bytes.last_mut().unwrap() ^= 1;
        assert_refusal(read_files(&[("a", &bytes)], "a", ""), "incomplete or damaged");
    }
}

#[test]
fn part_may_lack_a_column_but_not_have_another_instead() {
    let read_parts =
        |part: &[u8]| read_files(&[("d/a", b"id,age,sex\nK1,40,F\n"), ("d/b", part)], "d", "");
    assert_eq!(read_parts(b"id,sex\nK2,M\n").unwrap().rows, ["40|F", "M"]);
    assert_refusal(
        read_parts(b"id,yrs,sex\nK2,50,M\n"),
        "d/b has no column for age, but has the column \"yrs\"",
    );
}

#[test]
fn directory_is_one_load_whatever_the_order_and_the_names_of_its_files() {
    let second = compress_with_gzip(b"age,id\n60,K3\n");
    let files = [
        ("out/part-0", CLAIMS.as_bytes()),
        ("out/more/part-1.gz", &second),
        ("out/part-2", b""),
        ("out/_SUCCESS", b"{}"),
        ("out/.part-0.crc", b"crc"),
        ("out/part-3.gz", &compress_with_gzip(b"")),
        ("out/part-4.zst", &compress_with_zstandard(b"")),
        ("out/.batch=7.old/part-0", b"id,age\nK4,70\n"),
        ("out/_started_7", b""),
        ("out/_committed_7", br#"{"added":["part-0"],"removed":["part-9"]}"#),
        ("metadata/claims.metadata.json", b"{}"),
    ];
    let outcome = read_files(&files, "out", "--expect-rows 3").unwrap();
    assert_eq!(outcome.rows, ["60", "40", "50"]);
    let listed = read_files(&files, "out/part-0 out/more/part-1.gz", "").unwrap();
    assert_eq!(listed.get_content_id(), outcome.get_content_id());
    assert_ne!(
        read_files(&files, "out/more", "").unwrap().get_content_id(),
        outcome.get_content_id()
    );
    assert_refusal(read_files(&files, "out", "--expect-rows 4"), "it has 3 rows");
}

#[test]
fn refuses_a_directory_that_may_not_be_its_table() {
    for (name, content, expected) in [
        ("out/b.csv", "id,age\nK3,old\n", "out/b.csv: line 2"),
        ("out/README", "Nightly export\n", "out/README: line 1"),
        ("out/copy.csv", CLAIMS, "same bytes as"),
        ("out/b.csv.part", "id,age\nK3,6\n", "temporary file"),
        ("out/_delta_log/0.json", "{}", "Delta table"),
        ("out/_temporary/0/part-1", "", "has not finished"),
        ("out/_started_7", "", "has not finished"),
        ("out/_committed_7", r#"{"added":[],"removed":["a.csv"]}"#, "still present"),
        ("out/_spark_metadata/0", "v1", "streaming table"),
        ("out/sub/.hoodie/0", "", "Hudi table"),
        ("_delta_log/0.json", "{}", "Delta table"),
        ("metadata/v2.metadata.json", "{}", "Iceberg table"),
        ("metadata/00002-5f.gz.metadata.json", "{}", "Iceberg table"),
    ] {
        let files = [("out/a.csv", CLAIMS.as_bytes()), (name, content.as_bytes())];
        assert_refusal(read_files(&files, "out", ""), expected);
    }
    assert_refusal(read_files(&[("out/_SUCCESS", b"")], "out", ""), "no data file");
}

#[test]
fn files_share_their_notation_and_their_optional_json_keys() {
    let files = [("a", &b"service_date\n27/02/2026\n"[..]), ("b", b"service_date\n02/03/2026\n")];
    assert_eq!(read_files(&files, "a b", "").unwrap().rows, ["2026-02-27", "2026-03-02"]);
    let files =
        [("a", &b"{\"y\":4}\n"[..]), ("b", b"{\"y\":5,\"s\":\"F\"}\n"), ("c", b"{\"y\":6}\n")];
    let flags = "--map age=y --map sex=s";
    assert_eq!(read_files(&files, "a b", flags).unwrap().rows, ["4", "5|F"]);
    assert_refusal(read_files(&files, "a c", flags), "no column \"s\"");
}

#[test]
fn files_that_are_read_in_parallel_keep_their_order_and_their_errors() {
    let large = compress_with_gzip(format!("age\n{}", "7\n".repeat(100_000)).as_bytes());
    let small =
        Vec::from_iter((0..100).map(|age| (format!("t/{age:03}"), format!("age\n{age}\n"))));
    let mut files =
        Vec::from_iter(small.iter().map(|(name, text)| (name.as_str(), text.as_bytes())));
    files.push(("t/050.gz", &large));
    let expected = (0..=50).chain([7; 100_000]).chain(51..100).map(|age| age.to_string());
    assert!(read_files(&files, "t", "").unwrap().rows.into_iter().eq(expected));
    let files = [("a", &b"service_date\n27/02/2026\n"[..]), ("b", b"service_date\n02/27/2026\n")];
    assert_refusal(read_files(&files, "a b", ""), "/b: line 2");
}

#[test]
fn partition_directories_supply_values_keys_and_deletion_flags() {
    let files = [
        ("t/service_date=2025-03-01/payer=Self%20Pay/a", &b"id,age\nK1,40\n"[..]),
        ("t/service_date=2025-03-02/payer=medicare/a", b"id,age\nK1,40\n"),
        (
            "t/service_date=__HIVE_DEFAULT_PARTITION__/payer=other/a",
            b"{\"id\":\"K1\",\"age\":40}\n",
        ),
    ];
    let outcome = read_files(&files, "t", "--id-column id --id-column payer").unwrap();
    assert_eq!(outcome.rows, ["2025-03-01|40|self_pay", "2025-03-02|40|medicare", "40|other"]);
    assert!(outcome.keys[0] != outcome.keys[1] && outcome.keys[1] != outcome.keys[2]);
    assert_eq!(read_files(&files, "t", "--delete-if payer=medicare").unwrap().rows[1], "");
    let [first, second] = [0, 1].map(|index| read_files(&files, files[index].0, "").unwrap());
    assert_eq!(first.rows, outcome.rows[..1]);
    assert_eq!(first.get_content_id(), second.get_content_id());
    assert_ne!(InputIds::new(&first.report.parts).id, InputIds::new(&second.report.parts).id);
}

#[test]
fn partition_is_neither_dropped_nor_preferred_to_a_column() {
    let read_file =
        |name: &str, content: &str, flags| read_files(&[(name, content.as_bytes())], name, flags);
    assert_refusal(read_file("dt=2025-03-01/a", CLAIMS, ""), "\"dt\" may hold service_date");
    assert_refusal(read_file("year=2025/month=3/a", CLAIMS, ""), "may hold service_date");
    let outcome = read_file("dt=2025-03-01/a", CLAIMS, "--map service_date=dt");
    assert_refusal(outcome, "no column is named like");
    let outcome = read_file("dt=2025-03-01/a", CLAIMS, "--map service_date=dt --map age=age");
    assert_eq!(outcome.unwrap().rows[0], "2025-03-01|40");
    assert_refusal(read_file("service_date=soon/a", CLAIMS, ""), "\"service_date=soon\"");
    assert_refusal(
        read_file("service_date=2025-03-01/a", "K1,40\nK2,50\n", ""),
        "no column is named like",
    );
    let outcome = read_file("age=18-64/a", "id,age,sex\nK1,40,F\nK2,,M\n", "").unwrap();
    assert_eq!(outcome.rows, ["40|F", "M"]);
    assert_eq!(InputIds::new(&outcome.report.parts).id, outcome.get_content_id());
}

#[test]
fn record_index_gives_its_file_and_line() {
    let mut locations = RecordLocations::default();
    locations.add_records(0, &[2, 3, 7].map(Position::Line));
    locations.add_records(1, &[1, 2].map(Position::Row));
    let expected = [
        Some((0, Position::Line(3))),
        Some((0, Position::Line(7))),
        Some((1, Position::Row(2))),
        None,
    ];
    assert_eq!([1, 2, 4, 5].map(|index| locations.find_record(index)), expected);
}

#[test]
fn partition_comes_from_the_resolved_path() {
    let files = [
        ("t/payer=medicare/a", &b"age\n40\n"[..]),
        ("t/latest", b"-> payer=medicare"),
        ("blobs/b", b"age\n50\n"),
        ("u/payer=other/b", b"-> ../../blobs/b"),
        ("v/payer=other", b"-> ../t/payer=medicare"),
    ];
    let read_path = |path| read_files(&files, path, "");
    assert_refusal(read_path("t"), "same bytes as");
    assert_refusal(read_path("v"), "partition \"payer\" different values");
    assert_eq!(read_path("t/latest").unwrap().rows, ["40|medicare"]);
    assert_eq!(read_path("t/latest/a").unwrap().rows, ["40|medicare"]);
    let (linked, outside) =
        (read_path("u").unwrap(), read_path("u/payer=other/../../blobs/b").unwrap());
    assert_eq!((&linked.rows, &outside.rows), (&vec!["50|other".into()], &vec!["50".into()]));
    // An earlier release has stored that path with the partition.
    let [linked, outside] = [linked, outside].map(|outcome| InputIds::new(&outcome.report.parts));
    assert_eq!(outside.legacy_ids, [outside.id, linked.id]);
}

#[test]
fn binary_part_of_zero_bytes_changes_no_stored_row() {
    for name in ["d/b.csv.gz", "d/b.snappy.parquet", "d/b.ZST"] {
        let files = [("d/a", CLAIMS.as_bytes()), (name, b"")];
        assert_refusal(read_files(&files, "d", "--mode replace"), "it has 0 bytes");
        let notices = read_files(&files, "d", "").unwrap().report.format_notices(false);
        assert!(notices.iter().any(|notice| notice.contains("copy may have failed: 1")));
    }
    let files = [("d/a", CLAIMS.as_bytes()), ("d/b.csv", b"")];
    assert_eq!(read_files(&files, "d", "--mode replace").unwrap().rows, ["40", "50"]);
}

#[test]
fn notes_a_file_without_a_final_line_break_in_any_compression() {
    for compress in [<[u8]>::to_vec, compress_with_gzip, compress_with_zstandard] {
        for (content, is_noted) in
            [("age\n40\n5", true), ("age\n50\n", false), ("{\"age\":5}", false)]
        {
            let outcome = read_files(&[("a", &compress(content.as_bytes()))], "a", "").unwrap();
            let notices = outcome.report.format_notices(false).concat();
            assert_eq!(notices.contains("without a final line break"), is_noted, "{content}");
        }
    }
}

#[test]
fn intact_compressed_file_is_not_reported_as_damaged() {
    let padded = [compress_with_gzip(CLAIMS.as_bytes()), vec![0; 400]].concat();
    assert_refusal(read_files(&[("a", &padded)], "a", ""), "if they are padding");
    // A frame with a window of 1 GiB and one raw block.
    let header = [0x28, 0xb5, 0x2f, 0xfd, 0, 20 << 3, (CLAIMS.len() as u8) << 3 | 1, 0, 0];
    let frame = [&header, CLAIMS.as_bytes()].concat();
    assert_eq!(read_files(&[("a", &frame)], "a", "").unwrap().rows, ["40", "50"]);
}

#[test]
fn load_without_recorded_parts_is_found_among_the_first_files() {
    let files = [("d/a", &b"age\n1\n"[..]), ("d/b", b"age\n2\n"), ("d/c", b"age\n3\n")];
    let (secret, id) =
        (KeySecret([7; _]), read_files(&files[..2], "d", "").unwrap().get_content_id());
    let load = LoadSummary {
        number: 1,
        stored: StoredLoad { id: id.apply_key(&secret.0), rows: 0..2, retractions: 0..0 },
        name: String::new(),
        source: None,
        mode: None,
        as_of_us: None,
        stored_at_ms: None,
        is_undone: false,
        is_assignment: false,
    };
    let parts = describe_parts(&read_files(&files, "d", "").unwrap().report.parts, &[load], secret);
    assert!(parts.iter().map(|part| part.load_ids.contains(&id)).eq([true, true, false]));
}

#[test]
fn error_omits_each_partition_value_except_that_of_a_period() {
    for directory in [
        "mrn=QWERTZ",
        "mrn=X.QWERTZ",
        "subject_ids=QWERTZ1",
        "birthday=QWERTZ",
        "birth_date=QWERTZ",
    ] {
        let path = format!("d/service_year=2026/{directory}/part.csv");
        let result = read_files(&[(&path, b"service_date\n2026-02-30\n")], "d", "");
        let message = result.err().expect("the date is invalid");
        assert!(message.contains("service_year=2026") && !message.contains("QWERTZ"), "{message}");
    }
}
