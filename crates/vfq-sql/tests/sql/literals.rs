//! A literal has the spelling that ingest stores, or is an error that names it.

use vfq_core::base_schema::build_base_schema;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, CodeSystem, ValueType};
use vfq_sql::LiteralRules::Normalized;
use vfq_sql::{parse_legacy_query, parse_query};

use crate::network::{Network, format_count};

fn build_schema() -> Vec<Attribute> {
    let lab_type = ValueType::Code { system: CodeSystem::Plain, max_length: 6 };
    let ward = Attribute::new("ward", ValueType::Category { values: None });
    [build_base_schema(), vec![Attribute::new("lab", lab_type), ward]].concat()
}

/// Returns statements with `test` of `subject` in each clause, as written and negated.
fn list_statements(subject: &str, test: &str) -> Vec<String> {
    let conditions = [format!("{subject} {test}"), format!("NOT ({subject} {test})")];
    let clauses = conditions.iter().flat_map(|condition| {
        [format!("WHERE {condition}"), format!("GROUP BY {subject} HAVING {condition}")]
    });
    clauses.map(|clause| format_count(&clause)).collect()
}

#[test]
fn normalizes_literals_as_ingest_does() {
    for (subject, test, expected_test) in [
        ("payer", "= 'Medicare'", "= 'medicare'"),
        ("payer", "NOT IN ('Self Pay')", "<> 'self_pay'"),
        ("ward", "= ' Day care '", "= 'Day care'"),
        ("ward", "LIKE ' Day %'", "LIKE 'Day %'"),
        ("LEFT(ward, 8)", "= 'Day '", "= 'Day'"),
        ("lab", "IN (' 99213 ')", "= '99213'"),
        ("LEFT(payer, 3)", "= 'MED'", "= 'med'"),
        ("sex", "= ANY(['female', 'm'])", "IN ('F', 'M')"),
        ("diagnosis_code", "IN ('e119', ' I10X', 'E11.4†')", "IN ('E11.9', 'I10', 'E11.4')"),
        ("diagnosis_code", "LIKE 'e116%'", "LIKE 'E11.6%'"),
        ("diagnosis_code", "LIKE 'e119'", "= 'E11.9'"),
        ("diagnosis_code", "BETWEEN 'e10' AND 'e14z'", "BETWEEN 'E10' AND 'E14Z'"),
        ("LEFT(diagnosis_code, 5)", "IN ('e116', 'W19X')", "IN ('E11.6', 'W19.X')"),
        ("drug_code", "LIKE ANY(['a10%', 'c10aa05'])", "LIKE ANY(['A10%', 'C10AA05'])"),
    ] {
        let [actual, expected] = [test, expected_test].map(|test| {
            let statements = list_statements(subject, test).into_iter();
            Vec::from_iter(statements.map(|sql| parse_query(&sql, &build_schema()).unwrap()))
        });
        assert_eq!(actual, expected, "{subject} {test}");
    }
}

#[test]
fn rejects_and_names_a_literal_that_can_match_no_value() {
    for (subject, operator, literal, expected_hint) in [
        ("payer", "=", "'private'", "commercial, medicaid"),
        ("payer", "LIKE", "'Medic%'", "commercial, medicaid"),
        ("LEFT(payer, 3)", "<>", "'medicare'", "com, med, oth"),
        ("diagnosis_code", "LIKE", "'E11*'", "LIKE 'prefix%'"),
        ("diagnosis_code", "LIKE", "'E1[01]%'", "LIKE 'prefix%'"),
        ("diagnosis_code", "LIKE", "'250%'", "ICD-10"),
        ("diagnosis_code", "=", "'E11*'", "LIKE 'prefix%'"),
        ("diagnosis_code", "=", "'E11%'", "LIKE 'prefix%'"),
        ("diagnosis_code", "=", "'E11.X'", "LIKE 'prefix%'"),
        ("diagnosis_code", "=", "'E11.6x'", "LIKE 'prefix%'"),
        ("diagnosis_code", "=", "'E10-E14'", "BETWEEN"),
        ("diagnosis_code", "=", "'E11.9,I10'", "ICD-10"),
        ("diagnosis_code", "=", "''", "IS NULL"),
        ("diagnosis_code", "<=", "'250.9'", "ICD-10"),
        ("LEFT(diagnosis_code, 3)", "=", "'I25.2'", "at most 3"),
        ("LEFT(diagnosis_code, 3)", "LIKE", "'I25.2%'", "at most 3"),
        ("LEFT(diagnosis_code, 3)", "=", "'I2'", "ICD-10"),
        ("LEFT(diagnosis_code, 4)", "=", "'E119'", "'E11.9' has 5 characters"),
        ("drug_code", "=", "'314076'", "ATC"),
        ("drug_code", "=", "'A10BA0'", "ATC"),
        ("lab", "=", "'1234567'", "up to 6"),
        ("ward", "=", "' '", "IS NULL"),
        ("lab", "LIKE", "'12*'", "LIKE 'prefix%'"),
        ("DATE_TRUNC('month', service_date)", "=", "'2026-03-31'", "2026-03-01"),
        ("FLOOR(age / 10) * 10", "=", "65", "starts at 60"),
    ] {
        for sql in list_statements(subject, &format!("{operator} {literal}")) {
            let error = parse_query(&sql, &build_schema()).expect_err(&sql);
            assert!(error.message.contains(literal), "{sql}: {error}");
            assert!(error.message.contains(expected_hint), "{sql}: {error}");
            assert_eq!(&sql[error.span.unwrap()], literal);
            parse_legacy_query(&sql, &build_schema(), vfq_sql::LiteralRules::Verbatim).unwrap();
        }
    }
}

#[test]
fn rejects_ambiguous_and_impossible_literals_except_in_saved_answers_of_version_2() {
    for (condition, saved_condition) in [
        ("diagnosis_code = 'A17.0+'", "diagnosis_code = 'A17.0'"),
        ("LEFT(diagnosis_code, 6) <> 'A17.0+'", "diagnosis_code <> 'A17.0'"),
        ("payer >= 'Other'", "payer >= 'other'"),
        ("LEFT(payer, 1) BETWEEN 'C' AND 'M'", "payer < 'other'"),
        ("age = 200", "FALSE"),
        ("age IN (30, 30.4)", "age = 30"),
        ("dispense_amount = 1.234", "FALSE"),
        ("service_date = '0024-03-01'", "FALSE"),
        ("FLOOR(age / 10) * 10 = -10", "FALSE"),
        ("YEAR(service_date) = 2020.5", "FALSE"),
    ] {
        let [sql, saved_sql] =
            [condition, saved_condition].map(|text| format_count(&format!("WHERE {text}")));
        parse_query(&sql, &build_schema()).expect_err(&sql);
        let expected = parse_query(&saved_sql, &build_schema()).unwrap();
        assert_eq!(parse_legacy_query(&sql, &build_schema(), Normalized), Ok(expected), "{sql}");
    }
}

#[test]
fn accepts_every_result_of_a_prefix_a_bucket_or_a_default() {
    let parse = |clauses| parse_query(&format_count(clauses), &build_schema()).unwrap();
    assert_eq!(parse("WHERE LEFT(ward, 4) = 'Day '"), parse("WHERE ward LIKE 'Day %'"));
    assert_eq!(
        parse("WHERE FLOOR(days_supply / 10) * 10 = -10000"),
        parse("WHERE days_supply < -9990")
    );
    assert_ne!(
        parse("GROUP BY COALESCE(ward, ' ?') HAVING COALESCE(ward, ' ?') = ' ?'"),
        parse("GROUP BY COALESCE(ward, ' ?') HAVING COALESCE(ward, ' ?') = '?'")
    );
}

#[test]
fn a_range_of_one_code_selects_any_spelling_that_release_0_1_0_stored() {
    let codes = ["A17.0", "A17.0+", "G63.2", "G63.2*", "I10", "I10.", "I10.X", "I10.-", "250.00"];
    for code in codes {
        let range = format!("BETWEEN '{code}' AND '{code}'");
        let [query, equality] = [&range, &format!("= '{code}'")].map(|test| {
            parse_query(&format_count(&format!("WHERE diagnosis_code {test}")), &build_schema())
        });
        match equality {
            Ok(_) => assert_eq!(equality, query),
            Err(error) => assert!(error.message.contains(&range), "{error}"),
        }
        let Predicate::In(_, set) = &query.unwrap().filter else { panic!("expected one set") };
        let selected = codes.into_iter().filter(|&other| set.contains(&other.into()));
        assert_eq!(Vec::from_iter(selected), [code]);
    }
}

#[test]
fn rejects_a_range_of_one_like_pattern() {
    for pattern in ["E1%", "E1_", "E11._", "E1?", "E1[01]", "E10-E14", "E*.9"] {
        let sql =
            format_count(&format!("WHERE diagnosis_code BETWEEN '{pattern}' AND '{pattern}'"));
        let error = parse_query(&sql, &build_schema()).expect_err(&sql);
        assert!(error.message.contains("has no special meaning"), "{error}");
    }
}

#[test]
fn rejects_an_undotted_bound_with_a_letter_after_the_category() {
    for (condition, dotted) in [
        ("BETWEEN 'I21A1' AND 'I21A9'", "'I21.A1'"),
        ("BETWEEN 'W19XXXA' AND 'W19XXXA'", "'W19.XXXA'"),
        ("BETWEEN 'W01' AND 'w19xxxa'", "'W19.XXXA'"),
        (">= 'C91Z0'", "'C91.Z0'"),
        ("BETWEEN 'C91Z' AND 'C91Z'", "'C91.Z'"),
        ("BETWEEN 'C91Z' AND 'C92.9'", "'C91.Z'"),
        ("< 'C91Z'", "'C91.Z'"),
    ] {
        let sql = format_count(&format!("WHERE diagnosis_code {condition}"));
        let error = parse_query(&sql, &build_schema()).expect_err(&sql);
        assert!(error.message.contains(dotted), "{error}");
        parse_legacy_query(&sql, &build_schema(), Normalized).expect(&sql);
    }
    for condition in
        ["BETWEEN 'E10' AND 'E14Z'", "> 'E14Z'", "< 'E14ZZZ'", "BETWEEN 'AAAA' AND 'ZZZZ'"]
    {
        let sql = format_count(&format!("WHERE diagnosis_code {condition}"));
        parse_query(&sql, &build_schema()).expect(&sql);
    }
}

#[test]
fn rejects_a_literal_that_matches_no_owner() {
    let network = Network::new(4);
    for (subject, test, expected) in [
        ("owner_region", "= 'West'", "'West'; the values are midwest, northeast, south, west"),
        ("owner_region", "LIKE 'east%'", "'east%'"),
        ("LEFT(owner_region, 1)", "= 'W'", "'W'"),
        ("owner_kind", "IN ('clinic', 'hospital')", "'hospital'"),
        ("owner_id", "= 4", "owner_id matches 4"),
    ] {
        for sql in list_statements(subject, test) {
            let message = network.plan_query(&sql).unwrap_err().to_string();
            assert!(message.contains(expected), "{sql}: {message}");
        }
    }
}

#[test]
fn normalizes_a_code_that_is_compared_with_a_coalesce_key() {
    let format_sql = |test| {
        format!(
            "SELECT COALESCE(diagnosis_code, 'none') AS code, COUNT(*) FROM records \
             GROUP BY code HAVING code {test}"
        )
    };
    let parse = |test| parse_query(&format_sql(test), &build_schema());
    let list_matches = |query: vfq_plan::query::Query| {
        let is_match = |code: &&str| query.having.evaluate(&|_, set| set.contains(&(*code).into()));
        Vec::from_iter(["E11.9", "I10", "none"].into_iter().filter(is_match)).join(" ")
    };
    for (test, expected) in [
        ("IN ('E119', 'I10')", "E11.9 I10"),
        ("<> 'e119'", "I10 none"),
        ("LIKE 'e11%'", "E11.9"),
        ("NOT LIKE 'no%'", "E11.9 I10"),
        ("= 'none'", "none"),
        ("> 'F'", "I10 none"),
        ("IS NOT NULL", "E11.9 I10 none"),
    ] {
        assert_eq!(list_matches(parse(test).unwrap()), expected, "{test}");
    }
    let saved = parse_legacy_query(&format_sql("IN ('E119', 'I10')"), &build_schema(), Normalized);
    assert_eq!(list_matches(saved.unwrap()), "I10");
}

#[test]
fn normalizes_a_code_that_is_also_a_constant_of_its_case_key() {
    for (test, expected) in [
        ("IN ('E119', 'i10')", "E11.9 I10"),
        ("= 'E11.9'", "E11.9"),
        ("<> 'e119'", "I10 none"),
        ("LIKE 'e11%'", "E11.9"),
        ("BETWEEN 'e11' AND 'e12'", "E11.9"),
        ("= 'none'", "none"),
    ] {
        let sql = format!(
            "SELECT CASE WHEN diagnosis_code = 'E11' THEN 'E11.9' ELSE COALESCE(diagnosis_code, \
             'none') END AS code, COUNT(*) FROM records GROUP BY code HAVING code {test}"
        );
        let having = parse_query(&sql, &build_schema()).unwrap().having;
        let is_match = |code: &&str| having.evaluate(&|_, set| set.contains(&(*code).into()));
        let matches = Vec::from_iter(["E11.9", "I10", "none"].into_iter().filter(is_match));
        assert_eq!(matches.join(" "), expected, "{test}");
    }
}
