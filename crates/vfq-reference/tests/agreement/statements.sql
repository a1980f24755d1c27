SELECT COUNT(*) FROM records
SELECT COUNT(*) FROM records WHERE age > 200
SELECT sex, COUNT(*) FROM records GROUP BY 1
SELECT COUNT(*) FROM records WHERE diagnosis_code = 'E11.9' AND service_date >= DATE '2025-01-01'
SELECT diagnosis_code, COUNT(*) AS n FROM records GROUP BY 1 ORDER BY n DESC LIMIT 5
SELECT LEFT(diagnosis_code, 3), COUNT(*) FROM records GROUP BY 1
SELECT LEFT(diagnosis_code, 4), COUNT(*) FROM records WHERE diagnosis_code NOT LIKE 'I%' GROUP BY 1
SELECT DATE_TRUNC('month', service_date), COUNT(*) FROM records WHERE diagnosis_code LIKE 'E11%' GROUP BY 1
SELECT DATE_TRUNC('quarter', service_date), SUM(dispense_amount) FROM records WHERE drug_code LIKE 'A10%' GROUP BY 1
SELECT DATE_TRUNC('year', service_date), drug_code, AVG(days_supply), SUM(dispense_amount) FROM records GROUP BY 1, 2
SELECT DATE_TRUNC('week', service_date), COUNT(*) FROM records WHERE drug_code IS NULL GROUP BY 1
SELECT FLOOR(age / 10) * 10, sex, COUNT(*) FROM records GROUP BY 1, 2
SELECT CASE WHEN age < 18 THEN 'child' WHEN age < 65 THEN 'adult' ELSE 'other' END, care_setting, payer, SUM(days_supply) FROM records GROUP BY 1, 2, 3
SELECT COUNT(*) FROM records WHERE drug_code = 'A10BA02' AND dispense_amount >= 100
SELECT owner_region, COUNT(*), COUNT(*) FILTER (WHERE sex = 'F') FROM records WHERE owner_id <> 2 GROUP BY 1
SELECT owner_id, sex, SUM(dispense_amount) FROM records GROUP BY 1, 2 HAVING COUNT(*) > 100
SELECT COUNT(*) FROM records WHERE owner_kind = 'clinic' AND age > 50 OR owner_id = 1 AND sex = 'M'
SELECT MIN(age), MAX(days_supply), MEDIAN(dispense_amount) FROM records WHERE sex = 'U'
SELECT COUNT(*) FROM records WHERE (age < 30 AND NOT (sex = 'F' AND payer = 'other')) OR drug_code = 'N02' OR days_supply = 7
SELECT COUNT(*) FROM records WHERE age > 3 AND sex <> 'U' AND payer <> 'other' AND care_setting IS NOT NULL AND days_supply > 0 AND dispense_amount > 1 AND drug_code <> 'N02' AND diagnosis_code <> 'I10'
SELECT ward, SUM(age) FROM records WHERE test_code IN ('lab-0001', 'lab-0001234') GROUP BY 1
SELECT LEFT(test_code, 9), SUM(days_supply), SUM(age) FROM records WHERE ward = 'intensive care' OR test_code LIKE 'lab%' GROUP BY 1
SELECT is_urgent, COUNT(*) FROM records WHERE dispense_amount BETWEEN -5 AND 77.5 GROUP BY 1
SELECT payer, SUM(age) FROM records WHERE sex = 'F' AND (days_supply < 9 OR payer = 'other') GROUP BY 1
SELECT diagnosis_code, COUNT(*) FROM records WHERE diagnosis_code > 'E11' AND diagnosis_code <= 'J45.2' AND drug_code < 'C' GROUP BY 1
SELECT ward, COUNT(*) FROM records WHERE ward > 'Zürich' AND test_code <= 'lab-00012345678' GROUP BY 1
SELECT COUNT(*) FROM records WHERE ward IS NULL OR (is_urgent AND (age < 9 OR test_code LIKE 'lab~%'))
