//! Unusual but unambiguous files are loaded.

use parquet::data_type::{ByteArray, ByteArrayType, DoubleType};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::parquet::{convert_value, create_writer, write_column};
use crate::support::*;

#[test]
fn loads_a_decimal_of_256_bits() {
    // 12.5 * 10^38.
    let bytes = ByteArray::from(hex::decode("03ac653e386b9497f5773eac2000000000").unwrap());
    let field = "binary dispense_amount (DECIMAL(76,38))";
    assert_eq!(convert_value::<ByteArrayType>(field, bytes, ""), "12.50");
}

#[test]
fn loads_float_noise_near_zero() {
    assert_eq!(convert_value::<DoubleType>("double dispense_amount", 0.1 + 0.2 - 0.3, ""), "0.00");
    assert_rows("dispense_amount\n5.551115123125783e-17\n", &["0.00"]);
}

#[test]
fn loads_a_header_over_64_kib() {
    let names = String::from_iter((0..7000).map(|index| format!("question_{index},")));
    assert_rows(format!("{names}age\n{}7\n", "1,".repeat(7000)), &["7"]);
}

#[test]
fn infers_the_notation_from_the_first_65536_rows() {
    let mut writer = create_writer("optional binary service_date (STRING);");
    for (text, row_count) in [("01/03/2025", 30_000), ("01/03/2025", 30_000), ("13/03/2025", 9000)]
    {
        let mut group = writer.next_row_group().unwrap();
        write_column::<ByteArrayType>(
            &mut group,
            std::iter::repeat_n(Some(text.into()), row_count),
        );
        group.close().unwrap();
    }
    assert_eq!(load_values(writer.into_inner().unwrap(), "").unwrap()[0], "2025-03-01");
}

#[test]
fn loads_both_abbreviations_of_the_repeated_hour() {
    let input = "service_date\n2025-11-02 01:30 CDT\n2025-11-02 01:30 CST\n";
    assert_eq!(load_values(input, "--time-zone America/Chicago").unwrap(), ["2025-11-02"; 2]);
}

#[test]
fn skips_a_repeated_header_with_a_byte_order_mark_or_in_another_case() {
    for header in ["\u{feff}ward,ndc", "\u{feff}\"ward\",\"ndc\"", "Ward,NDC"] {
        assert_rows(format!("ward,ndc\nA,1\n{header}\nB,2\n"), &["1|A", "2|B"]);
    }
}

#[test]
fn every_line_is_stored_or_counted_unless_the_file_is_refused() {
    const HEADER: &str = "item,service_date,days_supply";
    let mut loaded_file_count = 0;
    for seed in 0..1000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let header_lines = &["Visits 2025,,", HEADER][random.random_range(0..2)..];
        let mut lines = Vec::from_iter(header_lines.iter().map(ToString::to_string));
        let (mut expected, mut group) = (Vec::new(), Vec::<u32>::new());
        for _ in 0..random.random_range(1..12) {
            match random.random_range(0..10) {
                0 => lines.push(["", ",,"].choose(&mut random).unwrap().to_string()),
                1 => lines.extend(header_lines.iter().map(ToString::to_string)),
                2 | 3 if group.len() > 1 => {
                    let labels = ["Subtotal,", "May Total,NULL", "Daily Total,2025-03-01"];
                    let sum: u32 = group.drain(..).sum();
                    lines.push(format!("{},{sum}", labels.choose(&mut random).unwrap()));
                }
                _ => {
                    let items = ["Aspirin", "Strips 50 count", "Total knee", "\"a, b\"", "5\" pad"];
                    let days = *group.push_mut(random.random_range(1..500));
                    lines.push(format!("{},2025-03-01,{days}", items.choose(&mut random).unwrap()));
                    expected.push(format!("2025-03-01|{days}"));
                }
            }
        }
        let newline = ["\n", "\r\n", "\r"].choose(&mut random).unwrap();
        let options = parse_options(["", "--totals-rows skip"].choose(&mut random).unwrap());
        let input = lines.join(newline) + newline;
        let Ok((rows, notices)) = load(input.as_bytes(), &options) else { continue };
        let counts = notices.iter().filter(|notice| notice.contains("skipped"));
        let counts =
            counts.map(|notice| notice.rsplit(' ').next().unwrap().parse::<usize>().unwrap());
        assert_eq!(rows, expected, "seed {seed}: {input:?}");
        // The first header is neither stored nor counted.
        assert_eq!(1 + rows.len() + counts.sum::<usize>(), lines.len(), "seed {seed}: {input:?}");
        loaded_file_count += 1;
    }
    assert!(loaded_file_count > 500, "{loaded_file_count}");
}
