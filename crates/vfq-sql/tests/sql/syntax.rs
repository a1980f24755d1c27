//! Comments, aliases and `GROUP BY ALL` mean what they do in DuckDB, or are errors.

use vfq_core::base_schema::build_base_schema;
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::query::Query;
use vfq_sql::LiteralRules::Normalized;
use vfq_sql::{parse_legacy_query, parse_query, split_statements};

#[test]
fn rejects_text_after_a_carriage_return_in_a_comment() {
    let (sql, schema) =
        ("SELECT COUNT(*) FROM records -- old\rWHERE age > 64", build_base_schema());
    assert!(parse_query(sql, &schema).unwrap_err().message.contains("carriage return"));
    assert!(split_statements(sql).is_err());
    assert!(parse_legacy_query(sql, &schema, Normalized).unwrap().filter.is_true());
    assert!(!parse_query(&sql.replace('\r', "\r\n"), &schema).unwrap().filter.is_true());
}

#[test]
fn rejects_an_operator_or_a_column_that_would_be_read_as_an_alias() {
    let schema = build_base_schema();
    for sql in [
        "SELECT age ISNULL, COUNT(*) FROM records GROUP BY 1",
        "SELECT SUM(age) isnull FROM records",
        "SELECT FLOOR(age / 10) * 10 AS age, age + 9, COUNT(*) FROM records GROUP BY ALL",
        "SELECT AVG(age) AS age, ROUND(age) FROM records GROUP BY ALL",
    ] {
        parse_query(sql, &schema).expect_err(sql);
        parse_legacy_query(sql, &schema, Normalized).expect(sql);
    }
    for sql in [
        "SELECT SUM(age) AS isnull, COUNT(*) \"isnull\" FROM records",
        "SELECT sex, AVG(age) AS age FROM records GROUP BY ALL HAVING age > 30 ORDER BY age",
    ] {
        parse_query(sql, &schema).expect(sql);
    }
}

#[test]
fn group_by_all_omits_outputs_that_read_no_column() {
    for (outputs, group_count, saved_group_count) in [
        ("1 = 1", 0, 1),
        ("CASE WHEN 1 < 2 THEN 'a' END AS label, label AS copy", 0, 2),
        ("1 = 1 OR age > 3", 1, 1),
        ("age AS years, years > 3", 2, 2),
    ] {
        let sql = format!("SELECT {outputs}, COUNT(*) FROM records GROUP BY ALL");
        let schema = build_base_schema();
        assert_eq!(parse_query(&sql, &schema).unwrap().groups.len(), group_count, "{sql}");
        assert_eq!(
            parse_legacy_query(&sql, &schema, Normalized).unwrap().groups.len(),
            saved_group_count
        );
    }
}

#[test]
fn an_alias_does_not_require_the_attribute_of_its_name() {
    let dose = Attribute::new("dose", ValueType::Integer { min: 0, max: 9 });
    let schema = [build_base_schema(), vec![dose]].concat();
    for (sql, attribute_count) in [
        ("SELECT COUNT(*) AS dose FROM records HAVING dose > 0", 0),
        ("SELECT COUNT(*) AS dose, dose > 3, dose / 2 FROM records", 0),
        ("SELECT SUM(dose) AS dose FROM records HAVING dose > 0", 1),
        ("SELECT COUNT(*) AS dose FROM records WHERE TRUE OR dose = 1 HAVING dose > 0", 1),
    ] {
        assert_eq!(
            parse_query(sql, &schema).unwrap().list_attributes().len(),
            attribute_count,
            "{sql}"
        );
        assert_eq!(
            parse_legacy_query(sql, &schema, Normalized).unwrap().list_attributes().len(),
            1
        );
    }
}

#[test]
fn rejects_text_after_end_and_a_signed_position() {
    let schema = build_base_schema();
    for clauses in [
        "END WHERE age > 64",
        "WHERE age > 30 END AND sex = 'F'",
        "GROUP BY CASE WHEN age > 64 THEN 1 END END HAVING COUNT(*) > 10",
        "GROUP BY sex ORDER BY -1 LIMIT 1",
        "GROUP BY sex ORDER BY +1 DESC",
    ] {
        let sql = format!("SELECT COUNT(*) FROM records {clauses}");
        parse_query(&sql, &schema).expect_err(&sql);
        parse_legacy_query(&sql, &schema, Normalized).expect(&sql);
    }
    parse_query("SELECT COUNT(*) FROM records GROUP BY sex ORDER BY -COUNT(*);;", &schema).unwrap();
}

#[test]
fn a_cast_that_keeps_the_value_of_a_literal_has_no_effect() {
    let parse = |clauses: &str| {
        parse_query(&format!("SELECT COUNT(*) FROM records {clauses}"), &build_base_schema())
    };
    assert_eq!(
        parse(
            "WHERE sex = 'F'::VARCHAR AND age > -1::INTEGER AND LEFT(drug_code, 3::INTEGER) LIKE \
             CAST('A%' AS TEXT) LIMIT 5::INTEGER"
        ),
        Ok(parse("WHERE sex = 'F' AND age > -1 AND LEFT(drug_code, 3) LIKE 'A%' LIMIT 5").unwrap())
    );
    for condition in ["sex = 'FM'::VARCHAR(1)", "age > 1.5::INTEGER", "age < 40000::SMALLINT"] {
        parse(&format!("WHERE {condition}")).expect_err(condition);
    }
}

#[test]
fn cast_without_a_scale_rounds_a_double_unless_it_is_a_divisor() {
    for divisor in
        ["AVG(age)::NUMERIC", "(AVG(age)::NUMERIC)", "CAST(AVG(age)::NUMERIC AS NUMERIC)"]
    {
        assert_eq!(parse_output(&format!("1 / {divisor}")), parse_output("1 / AVG(age)"));
    }
    assert_eq!(parse_output("1 / -AVG(age)::NUMERIC"), parse_output("1 / -AVG(age)"));
    for operand in ["1 / COUNT(*)", "AVG(age)", "COUNT(*) * 1.5"] {
        let [bare, explicit] =
            ["NUMERIC", "DECIMAL(18, 3)"].map(|name| format!("{operand}::{name}"));
        assert_eq!(parse_output(&bare), parse_output(&explicit));
    }
}

/// SQLAlchemy's dialect for asyncpg adds this cast to each decimal parameter.
#[test]
fn decimal_that_is_cast_to_numeric_keeps_every_digit() {
    for operand in ["COUNT(*) * 0.0125", "COUNT(*) + 0.0125", "1 / (0.0125 * COUNT(*))"] {
        assert_eq!(parse_output(&format!("{operand}::NUMERIC")), parse_output(operand));
    }
    assert_eq!(parse_output("3 / -0.0012 ::NUMERIC"), parse_output("3 / (-1 * 0.0012)"));
    assert_eq!(parse_output("COUNT(*) * 1.25e-05::NUMERIC"), parse_output("COUNT(*) * 0.0000125"));
}

#[test]
fn postgres_dialect_rejects_integer_division_in_any_layout() {
    for sql in [
        "SELECT count(*) / count(age) AS n \nFROM records \nHAVING COUNT(*) > 1",
        "SELECT COUNT(*)/2 FROM records",
    ] {
        let error = vfq_sql::Dialect::PostgreSql { min_cell_count: 0 }
            .parse_query(sql, &build_base_schema())
            .unwrap_err();
        assert!(error.message.contains("integer division"), "{}", error.message);
    }
}

#[test]
fn cast_without_a_scale_rounds_in_a_saved_answer_of_version_2() {
    for operand in ["1 / AVG(age)", "COUNT(*) * 0.0125", "COUNT(*) / -0.0012"] {
        let sql = format!("SELECT COUNT(*), {operand}::NUMERIC AS n FROM records");
        let expected = parse_output(&format!("{operand}::DECIMAL(18, 3)"));
        assert_eq!(parse_legacy_query(&sql, &build_base_schema(), Normalized), Ok(expected));
    }
}

fn parse_output(output: &str) -> Query {
    let sql = format!("SELECT COUNT(*), {output} AS n FROM records");
    parse_query(&sql, &build_base_schema()).unwrap()
}
