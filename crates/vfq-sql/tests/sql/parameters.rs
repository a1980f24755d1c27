use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::build_base_schema;
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::table::CellType;
use vfq_sql::{Parameter, SqlError, Template, describe_query, parse_query, split_statements};

fn bind_values(sql: &str, values: &[Parameter]) -> Result<String, SqlError> {
    let find_value = |name: &str| values.get(name.parse::<usize>().ok()? - 1);
    Ok(Template::parse(sql)?.bind_values(find_value)?.sql)
}

#[test]
fn writes_each_kind_of_value_as_a_literal() {
    let values = [
        Parameter::parse_number("-1.50").unwrap(),
        Parameter::Date("2026-01-31".parse().unwrap()),
        Parameter::List(vec![Parameter::Text("it's".into()), Parameter::Null]),
    ];
    let sql = bind_values("'$1' /* $2 */ 2-$1 $2\n\"$3\" ANY($3)", &values).unwrap();
    assert_eq!(sql, "'$1' /* $2 */ 2- -1.50 DATE '2026-01-31'\n\"$3\" ANY(['it''s', NULL])");
}

#[test]
fn any_text_stays_one_value() {
    const FRAGMENTS: [&str; 12] =
        ["'", "''", "\\", "\"", "--", "/*", "*/", "$1", ";", " OR TRUE", ")", "é"];
    let (schema, mut rng) = (build_base_schema(), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..2_000 {
        let text: String =
            (0..rng.random_range(1..6)).map(|_| FRAGMENTS[rng.random_range(0..12)]).collect();
        let template = "SELECT COUNT(*) FROM records WHERE owner_kind=$1";
        let sql = bind_values(template, &[Parameter::Text(text.clone())]).unwrap();
        let Predicate::In(_, set) = parse_query(&sql, &schema).unwrap().filter else {
            panic!("{sql} is not one comparison");
        };
        assert!(set.contains(&text.as_str().into()), "{sql}");
        assert!(!set.contains(&"clinic".into()), "{sql}");
    }
}

#[test]
fn rejects_missing_values_and_oversized_results() {
    let error = bind_values("SELECT 'é' = $2", &[Parameter::Null]).unwrap_err();
    assert_eq!((error.message.as_str(), error.span), ("parameter $2 has no value", Some(14..16)));
    let error = bind_values(&"$1 ".repeat(2_000), &[Parameter::Text("x".repeat(1_000))]);
    assert!(error.unwrap_err().message.contains("exceeds 1048576 bytes"));
}

#[test]
fn a_value_cannot_become_a_column_position() {
    for sql in [
        "ORDER BY $1",
        "GROUP BY LEFT(sex, $1), $1",
        "FROM (SELECT a, b FROM t ORDER BY a, $1 DESC LIMIT 1)",
        "WITH t AS (SELECT a FROM u GROUP BY (SELECT 1), (+($1))) SELECT",
        "IN (SELECT a FROM t GROUP BY a, ($1) UNION SELECT b)",
    ] {
        let start = sql.rfind('$').unwrap();
        assert_eq!(Template::parse(sql).unwrap_err().span, Some(start..start + 2), "{sql}");
    }
    for sql in [
        "SELECT a, $1::DOUBLE PRECISION * COUNT(*)",
        "GROUP BY a, $1 < age, ($1) * b HAVING c IN (1, $1)",
        "GROUP BY a UNION SELECT b, $1",
    ] {
        Template::parse(sql).expect(sql);
    }
}

#[test]
fn maps_offsets_back_to_the_template() {
    let value = Parameter::Text("a long value".into());
    let bound = Template::parse("a = $x AND b").unwrap().bind_values(|_| Some(&value)).unwrap();
    let offsets = ["=", "long", "b"].map(|text| bound.sql.find(text).unwrap());
    assert_eq!(offsets.map(|offset| bound.find_template_offset(offset)), [2, 4, 11]);
}

#[test]
fn describes_outputs_and_placeholders() {
    use CellType::{Date, Decimal, Float, Integer, Text};
    let sql = "SELECT DATE_TRUNC($a, service_date), SUM(dispense_amount) AS total, AVG(age) \
        FROM records WHERE $b <= age AND NOT service_date = ANY($c) AND drug_code LIKE $d \
        GROUP BY 1 HAVING total BETWEEN 1 AND $e LIMIT $f";
    let description = describe_query(sql, &build_base_schema()).unwrap();
    let columns = description.columns.iter().map(|column| (&*column.name, column.cell_type));
    let money = Decimal { scale: 2 };
    let expected = [("date_trunc($a, service_date)", Date), ("total", money), ("avg(age)", Float)];
    assert_eq!(columns.collect::<Vec<_>>(), expected);
    let types = description.parameter_types.values().map(|found| (found.cell_type, found.is_list));
    let number = Decimal { scale: 0 };
    let expected = [Text, number, Date, Text, money, Integer].map(|item| (item, item == Date));
    assert_eq!(types.collect::<Vec<_>>(), expected);
}

#[test]
fn describes_the_default_of_an_integer_as_numeric() {
    let sql = "SELECT COALESCE(days_supply, $a), COUNT(*) FROM records GROUP BY 1";
    let description = describe_query(sql, &build_base_schema()).unwrap();
    assert_eq!(description.columns[0].cell_type, CellType::Integer);
    assert_eq!(description.parameter_types["a"].cell_type, CellType::Decimal { scale: 0 });
}

#[test]
fn describes_placeholders_within_outputs() {
    use CellType::{Boolean, Date, Float, Integer, Text};
    let sql = "SELECT age >= $a AS is_old, QUANTILE_DISC(days_supply, $b), \
        $c::DOUBLE * COUNT(*) FILTER (WHERE drug_code LIKE ANY($d)) / COUNT(*) AS rate FROM records \
        WHERE service_date > $e::DATE - INTERVAL 1 YEAR GROUP BY 1 HAVING rate > $f";
    let description = describe_query(sql, &build_base_schema()).unwrap();
    let columns = description.columns.iter().map(|column| column.cell_type);
    assert_eq!(columns.collect::<Vec<_>>(), [Boolean, Integer, Float]);
    let types = description.parameter_types.values().map(|found| (found.cell_type, found.is_list));
    let number = CellType::Decimal { scale: 0 };
    let expected = [number, Float, Float, Text, Date, Float].map(|item| (item, item == Text));
    assert_eq!(types.collect::<Vec<_>>(), expected);
}

#[test]
fn splits_a_script_only_at_semicolon_tokens() {
    let script = "-- é;\r\nSELECT ';' /* ; */ AS \";\";;\n  SHOW\nx -- end";
    let statements: Vec<_> =
        split_statements(script).unwrap().into_iter().map(|span| &script[span]).collect();
    assert_eq!(statements, ["SELECT ';' /* ; */ AS \";\"", "SHOW\nx"]);
}

#[test]
fn describes_placeholders_in_a_rate_and_as_a_default() {
    let describe = |outputs: &str| {
        describe_query(&format!("SELECT {outputs} FROM records GROUP BY ALL"), &build_base_schema())
    };
    let description = describe("COALESCE(sex, $1), $2 * COUNT(age) / COUNT(*)").unwrap();
    let column_types = Vec::from_iter(description.columns.iter().map(|column| column.cell_type));
    assert_eq!(column_types, [CellType::Text, CellType::Float]);
    let types = Vec::from_iter(description.parameter_types.values().map(|other| other.cell_type));
    assert_eq!(types, [CellType::Text, CellType::Decimal { scale: 0 }]);
    for outputs in ["$1 * COUNT(*)", "SUM(dispense_amount) + $1"] {
        assert!(describe(outputs).unwrap_err().message.contains("cast"), "{outputs}");
    }
}

#[test]
fn literal_with_a_cast_makes_no_comparison_ambiguous() {
    for (literal, expected_count) in [("('10')", 1), ("'10'::TEXT", 0), ("(CAST('10' AS TEXT))", 0)]
    {
        let sql = format!("SELECT COUNT(*) FROM records WHERE $1 > {literal}");
        let description = describe_query(&sql, &build_base_schema()).unwrap();
        assert_eq!(description.text_comparisons.len(), expected_count, "{literal}");
    }
}

#[test]
fn describes_placeholders_in_windows_groups_by_patient_and_round() {
    let mut schema = build_base_schema();
    schema.push(Attribute::new("patient_id", ValueType::PatientKey));
    let window = "SELECT COUNT(*) FROM records JOIN (SELECT patient_id, MIN(service_date) AS day \
        FROM records GROUP BY 1) u USING (patient_id) WHERE service_date BETWEEN day + $1 AND day + $2::INTEGER";
    let years = "SELECT COUNT(*) FROM (SELECT patient_id FROM records WHERE service_date BETWEEN $1 \
        AND $2 GROUP BY patient_id, YEAR(service_date) HAVING COUNT(*) > 1) t";
    let flag = "SELECT SUM(f) FROM (SELECT MAX(CASE WHEN sex = 'F' THEN $1::INTEGER ELSE $2::INTEGER END) \
        AS f FROM records GROUP BY patient_id) t";
    let with_literals = |one, zero| {
        parse_query(&flag.replace("$1::INTEGER", one).replace("$2::INTEGER", zero), &schema)
    };
    assert_eq!(
        with_literals("1::INTEGER", "0::INTEGER").unwrap(),
        with_literals("1", "0").unwrap()
    );
    let rounding = "SELECT ROUND(AVG(age), $1), ROUND(SUM(dispense_amount), $2) FROM records";
    for (sql, expected) in [
        (window, CellType::Integer),
        (flag, CellType::Integer),
        (years, CellType::Date),
        (rounding, CellType::Integer),
    ] {
        let types = describe_query(sql, &schema).expect(sql).parameter_types;
        assert_eq!(
            Vec::from_iter(types.values().map(|found| found.cell_type)),
            [expected; 2],
            "{sql}"
        );
    }
}
