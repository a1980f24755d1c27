//! Compressed files, several files, directories and partitions as the input of one load.

use std::fs;
use std::io::Write;

use flate2::write::GzEncoder;
use tempfile::TempDir;
use vfq_files::fixtures::get_fixture_path;
use vfq_ingest::{LoadInput, LoadReport, Position, RecordLocations};
use vfq_store::ContentHasher;

use crate::support::*;

const CLAIMS: &str = "id,age\nK1,40\nK2,50\n";

/// The result of reading an input.
struct Outcome {
    /// The values other than NULL of each row.
    rows: Vec<String>,
    keys: Vec<u128>,
    report: LoadReport,
}

/// Writes `files` to a directory, and reads the space-separated `arguments` in it.
fn read_files(files: &[(&str, &[u8])], arguments: &str, flags: &str) -> Result<Outcome, String> {
    let directory = TempDir::new().unwrap();
    for (name, content) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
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
        assert_eq!(plain.report.content_id, ContentHasher::new(content).finish().unwrap());
        let (start, end) = content.split_at(9);
        for compress in [compress_with_gzip, compress_with_zstandard] {
            for bytes in [compress(content), [compress(start), compress(end)].concat()] {
                let outcome = read_files(&[("a", &bytes)], "a", "").unwrap();
                assert_eq!(
                    (&outcome.rows, outcome.report.content_id),
                    (&plain.rows, plain.report.content_id)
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
    ];
    let outcome = read_files(&files, "out", "--expect-rows 3").unwrap();
    assert_eq!(outcome.rows, ["60", "40", "50"]);
    let listed = read_files(&files, "out/part-0 out/more/part-1.gz", "").unwrap();
    assert_eq!(listed.report.content_id, outcome.report.content_id);
    assert_ne!(
        read_files(&files, "out/more", "").unwrap().report.content_id,
        outcome.report.content_id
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
    assert_eq!(first.report.content_id, second.report.content_id);
    assert_ne!(first.report.partitioned_id, second.report.partitioned_id);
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
    assert_eq!(
        (outcome.rows, outcome.report.partitioned_id),
        (vec!["40|F".into(), "M".into()], None)
    );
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
