use vfq_core::base_schema::build_base_schema;
use vfq_plan::query::Query;
use vfq_sql::LiteralRules::Normalized;
use vfq_sql::{MAX_LITERALS, MAX_SQL_BYTES, SqlError, parse_legacy_query, parse_query};

fn parse_statement(sql: &str) -> Result<Query, SqlError> {
    parse_query(sql, &build_base_schema())
}

fn parse_condition(condition: &str) -> Result<Query, SqlError> {
    parse_statement(&format!("SELECT COUNT(*) FROM records WHERE {condition}"))
}

/// Runs `test` on a stack that is too small for recursion over a long statement.
fn run_on_small_stack(test: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().stack_size(128 << 10).spawn(test).unwrap().join().unwrap();
}

#[test]
fn equivalent_conditions_have_one_canonical_form() {
    for (left, right) in [
        ("age BETWEEN 18 AND 64", "65 > age AND age >= 17.5"),
        ("age <= 110", "age IS NOT NULL"),
        ("age BETWEEN 30.5 AND 30.5", "FALSE"),
        ("age NOT BETWEEN 30.5 AND 30.5", "age IS NOT NULL"),
        ("age = '30'", "age = 3e1"),
        ("age NOT IN (1, NULL)", "1 = 0"),
        ("age IN (1, NULL)", "1 = 1 AND age = 1"),
        ("age = ANY([1, 2])", "age IN (2, 1)"),
        ("age <> ALL(ARRAY[1, NULL])", "FALSE"),
        ("NOT age > ALL([1, 5])", "age <= 5"),
        ("age = ANY([])", "FALSE"),
        ("age <> ALL([])", "TRUE"),
        ("service_date = DATE '2020-01-01'::DATE", "service_date = '2020-01-01'"),
        ("service_date = DATE '2020-03-31' - INTERVAL 1 MONTH", "service_date = '2020-02-29'"),
        ("YEAR(service_date) > 2020", "service_date >= '2021-01-01'"),
        (
            "DATE_TRUNC('week', service_date) = '2021-01-04'",
            "service_date BETWEEN '2021-01-04' AND '2021-01-10'",
        ),
        (
            "YEAR(service_date) = 2020 AND EXTRACT(doy FROM service_date) > 365",
            "service_date = '2020-12-31'",
        ),
        ("NOT (NULL = 1)", "FALSE"),
        ("NOT (age < 5 OR sex = 'F')", "sex IN ('U', 'M') AND age >= 5"),
        ("(age < 5) IS NOT TRUE", "age >= 5 OR age IS NULL"),
        ("dispense_amount > -0.005", "dispense_amount >= 0"),
        ("FLOOR(dispense_amount / 10) * 10 = -10", "dispense_amount BETWEEN -10 AND -0.01"),
        ("DATE_TRUNC('year', service_date) > '2020-01-01'", "service_date >= DATE '2021-01-01'"),
        ("LEFT(diagnosis_code, 3) = 'E11'", "diagnosis_code LIKE 'E11%'"),
        ("diagnosis_code IN ('E119', 'I4891')", "diagnosis_code IN ('I48.91', 'E11.9')"),
        ("diagnosis_code NOT LIKE 'E116%'", "NOT diagnosis_code LIKE 'E11.6%'"),
        ("LEFT(payer, 3) LIKE '%d'", "payer IN ('medicaid', 'medicare')"),
        ("payer LIKE 'self_%'", "payer = 'self_pay'"),
        ("payer LIKE '%ica__'", "payer IN ('medicaid', 'medicare')"),
        (r"payer LIKE '%\_%' ESCAPE '\'", "LEFT(payer, 5) = 'self_'"),
        (
            "drug_code LIKE ANY(['A10%', 'C10AA%'])",
            "drug_code LIKE 'A10%' OR LEFT(drug_code, 5) = 'C10AA'",
        ),
        ("drug_code NOT LIKE ALL(ARRAY['A10%', 'C%'])", "NOT drug_code LIKE ANY(['C%', 'A10%'])"),
        ("drug_code NOT LIKE ANY(['A10%', 'A%'])", "drug_code NOT LIKE 'A10%'"),
        ("drug_code LIKE ANY([])", "FALSE"),
        ("public.records.age = 1", "age = 1"),
    ] {
        assert_eq!(parse_condition(left).unwrap(), parse_condition(right).unwrap(), "{left}");
    }
}

#[test]
fn cast_literal_is_tested_for_null_only_if_its_type_holds_it() {
    for (subject, expected) in [
        ("NULL::DOUBLE", Some("TRUE")),
        ("NULL::BOOLEAN", Some("TRUE")),
        ("FALSE::BOOLEAN", Some("FALSE")),
        ("-1e20::DOUBLE", Some("FALSE")),
        ("1.5::INTEGER", Some("FALSE")),
        ("-9.994::DECIMAL(3, 2)", Some("FALSE")),
        ("0.5::DECIMAL(38, 38)", Some("FALSE")),
        ("9.995::DECIMAL(3, 2)", None),
        ("2147483647.5::INTEGER", None),
        ("'a'::NUMERIC", None),
        ("'a'::BOOLEAN", None),
        ("-TRUE::BOOLEAN", None),
        ("age::DOUBLE", None),
    ] {
        let expected = expected.map(|condition| parse_condition(condition).unwrap());
        assert_eq!(parse_condition(&format!("{subject} IS NULL")).ok(), expected, "{subject}");
    }
}

#[test]
fn errors_name_the_construct_and_point_at_it() {
    // `^` marks the expected start of the error's span.
    for (marked_sql, expected_text) in [
        ("SELECT ^* FROM records", "row selection"),
        ("SELECT ^age FROM records", "row selection"),
        ("SELECT ^DISTINCT sex FROM records", "DISTINCT"),
        ("SELECT ^COUNT(DISTINCT age) FROM records", "DISTINCT"),
        ("SELECT ^SKEWNESS(age) FROM records", "SKEWNESS"),
        ("SELECT MAX(^owner_id) FROM records", "owner column"),
        ("SELECT MEDIAN(^service_date) FROM records", "QUANTILE_DISC(service_date, 0.5)"),
        ("SELECT QUANTILE_DISC(age, ^50) FROM records", "from 0 to 1"),
        ("SELECT SUM(^CASE WHEN age > 1 THEN 1 END) FROM records", "FILTER (WHERE"),
        ("SELECT ^COUNT(*) % 2 FROM records", "operator %"),
        ("SELECT COUNT(*) + ^MIN(sex) FROM records", "a number"),
        ("SELECT COUNT(*) + ^age FROM records", "row selection"),
        ("SELECT CASE WHEN ^age > 1 THEN 1 END FROM records GROUP BY sex", "row selection"),
        (
            "SELECT ^CASE WHEN age > 1 THEN 1 ELSE 'a' END FROM records GROUP BY 1",
            "integer and text",
        ),
        ("SELECT CASE WHEN payer = ^'none' THEN 1 END FROM records GROUP BY ALL", "'none'"),
        (
            "SELECT CASE WHEN age > 1 THEN 'old' END AS a FROM records GROUP BY a HAVING a = ^'new'",
            "(old)",
        ),
        ("SELECT COUNT(*) FROM records HAVING MIN(drug_code) = ^'A10*'", "'A10*'"),
        ("SELECT COUNT(*) FROM records WHERE EXTRACT(dow FROM service_date) = ^7", "0 to 6"),
        ("SELECT COUNT(*) FROM records WHERE service_date > ^CURRENT_DATE - 30", "write the date"),
        (
            "SELECT COUNT(*) FROM records WHERE service_date > DATE '2020-01-01' + INTERVAL ^1 HOUR",
            "days",
        ),
        ("SELECT COUNT(*) FROM records HAVING ^COUNT(*) OVER () > 0", "window"),
        ("SELECT ^ROUND(AVG(age)) FILTER (WHERE age > 1) FROM records", "FILTER"),
        ("SELECT SUM(^age + 1) FROM records", "age + 1"),
        ("SELECT SUM(^sex) FROM records", "integer or decimal"),
        ("SELECT COUNT(*) FROM records a ^JOIN records b ON TRUE", "JOIN"),
        ("SELECT COUNT(*) FROM ^patients", "patients"),
        ("SELECT COUNT(*) FROM ^records TABLESAMPLE (10)", "TABLESAMPLE"),
        ("WITH ^r AS (SELECT 1) SELECT COUNT(*) FROM records", "WITH"),
        ("SELECT COUNT(*) FROM records ^UNION SELECT 1", "UNION"),
        ("SELECT COUNT(*) FROM records WHERE ^age IN (SELECT 1)", "subquery"),
        ("SELECT COUNT(*) FROM records WHERE ^COUNT(*) > 1", "HAVING"),
        ("SELECT COUNT(*) FROM records WHERE age > ^days_supply", "a literal"),
        ("SELECT COUNT(*) FROM records WHERE age = ^'30.4'", "without quotes"),
        ("SELECT COUNT(*) FROM records WHERE sex = ^1", "category (F, M, U)"),
        ("SELECT COUNT(*) FROM records WHERE service_date > ^'2021-02-30'", "YYYY-MM-DD"),
        ("SELECT COUNT(*) FROM records WHERE drug_code LIKE ^'%A'", "LIKE"),
        ("SELECT COUNT(*) FROM records WHERE drug_code LIKE ^'A_0%'", "wildcard _"),
        ("SELECT COUNT(*) FROM records WHERE diagnosis_code >= ^'E119'", "'E11.9'"),
        ("SELECT COUNT(*) FROM records GROUP BY DATE_TRUNC(^'hour', service_date)", "hour"),
        ("SELECT COUNT(*) FROM records GROUP BY FLOOR(age / 0) * ^0", "width 0"),
        ("SELECT COUNT(*) FROM records GROUP BY ^2", "position 2"),
        ("SELECT COUNT(*) FROM records LIMIT ^1.5", "whole number"),
        (
            "SELECT COUNT(*) AS \"é\"\nFROM records /* é */ WHERE ^diagnosis = 'E11'",
            "mean diagnosis_code?",
        ),
        ("SELECT COUNT(*) FROM records WHERE age > ^)", "syntax error"),
        ("SELECT COUNT(*) FROM records WHERE sex = ^'F", "syntax error"),
    ] {
        let error = parse_statement(&marked_sql.replace('^', "")).unwrap_err();
        assert!(error.message.contains(expected_text), "{marked_sql}: {error}");
        assert_eq!(error.span.map(|span| span.start), marked_sql.find('^'), "{marked_sql}");
    }
}

#[test]
fn accepts_20000_literals_as_a_list_or_a_chain() {
    run_on_small_stack(|| {
        let codes: Vec<_> = (0..20_000).map(|index| format!("'A{index:05}'")).collect();
        let list = parse_condition(&format!("diagnosis_code IN ({})", codes.join(", ")));
        let chain =
            parse_condition(&format!("diagnosis_code = {}", codes.join(" OR diagnosis_code = ")));
        assert_eq!(list.unwrap(), chain.unwrap());
    });
}

#[test]
fn refuses_statements_above_the_size_limits() {
    for (condition, expected_unit) in [
        (format!("age IN (0{})", ", 0".repeat(MAX_LITERALS)), "literals"),
        (format!("sex = '{}'", "F".repeat(MAX_SQL_BYTES)), "bytes"),
        (format!("TRUE{}", " OR TRUE".repeat(100_000)), "tokens"),
    ] {
        assert!(parse_condition(&condition).unwrap_err().message.contains(expected_unit));
    }
}

/// A parser that backtracks takes exponential time on some of these, and the test never ends.
#[test]
fn refuses_deep_nesting_and_long_chains_with_a_short_error() {
    run_on_small_stack(|| {
        for fragment in [
            "(",
            "NOT ",
            "NOT (",
            "- ",
            "age + ",
            "age.",
            "FLOOR(",
            "CAST(",
            "f(",
            "CASE WHEN ",
            "CASE (",
            "(SELECT ",
            "(SELECT * FROM (",
            "age IN (",
            "INTERVAL ",
            "[",
            "ARRAY[",
            "POSITION(",
            "TRUE UNION SELECT ",
            "age::date::",
            "TRUE IS TRUE = ",
            "STRUCT<",
            "EXISTS (SELECT ",
        ] {
            for count in [20, 45, 90, 190, 10_000] {
                let error = parse_condition(&(fragment.repeat(count) + "age")).unwrap_err();
                assert!(error.message.len() < 1_000, "{fragment}");
            }
        }
    });
}

/// Resolving an operand or an alias once for each use takes exponential time on these.
#[test]
fn bounds_the_work_of_nested_formulas() {
    run_on_small_stack(|| {
        let parse_outputs =
            |outputs: String| parse_statement(&format!("SELECT {outputs} FROM records"));
        let nested = "(".repeat(50) + "COUNT(*) > 1" + &") IN (TRUE, FALSE)".repeat(50);
        let aliases = (0..900).map(|index| format!(", a{index} + a{index} AS a{}", index + 1));
        assert_eq!(parse_outputs(nested).unwrap().formulas.len(), 53);
        assert_eq!(
            parse_outputs(format!("COUNT(*) AS a0{}", String::from_iter(aliases)))
                .unwrap()
                .formulas
                .len(),
            900
        );
        for suffix in [" + 1", " * 2", "::DOUBLE", "::DATE", " IS NULL", " IS TRUE"] {
            parse_outputs(format!("COUNT(*){}", suffix.repeat(10_000))).unwrap_err();
        }
    });
}

#[test]
fn refuses_a_chain_of_truth_tests() {
    run_on_small_stack(|| {
        parse_condition(&format!("(age = 1){}", " IS NOT TRUE".repeat(20_000))).unwrap_err();
    });
}

#[test]
fn accepts_the_table_with_its_schema() {
    for table in ["public.records", "\"public\".\"records\" r"] {
        let query = parse_statement(&format!("SELECT COUNT(*) FROM {table} WHERE age = 1"));
        assert_eq!(query.unwrap(), parse_condition("age = 1").unwrap());
    }
}

#[test]
fn rejects_a_test_of_a_comparison_without_parentheses() {
    let schema = build_base_schema();
    let format_sql = |condition: &str| format!("SELECT COUNT(*) FROM records HAVING {condition}");
    for (comparison, test) in [
        ("(COUNT(*) > 1) = (SUM(age) > 1)", "IN (TRUE, FALSE)"),
        ("(COUNT(*) > 1) <> (SUM(age) > 1)", "NOT BETWEEN FALSE AND TRUE"),
        ("1 < COUNT(*)", "< 5"),
        ("1 < COUNT(*)", "< ALL([5])"),
    ] {
        let sql = format_sql(&format!("{comparison} {test}"));
        assert!(parse_query(&sql, &schema).expect_err(&sql).message.contains("parentheses"));
        let expected = parse_query(&format_sql(&format!("({comparison}) {test}")), &schema);
        assert_eq!(parse_legacy_query(&sql, &schema, Normalized), Ok(expected.unwrap()));
    }
    parse_query(&format_sql("COUNT(*) > 1 = TRUE AND COUNT(*) + 1 IN (2)"), &schema).unwrap();
}
