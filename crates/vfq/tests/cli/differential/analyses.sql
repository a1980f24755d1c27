-- Analyses of real networks, in vfq's columns. Each follows its name and source.

-- Condition records by code (OHDSI Achilles 401)
SELECT diagnosis_code, COUNT(*) AS n FROM records WHERE diagnosis_code IS NOT NULL GROUP BY 1 ORDER BY 1;

-- Drug records by month (Achilles 720)
SELECT DATE_TRUNC('month', service_date) AS month, COUNT(*) AS n
FROM records WHERE drug_code IS NOT NULL GROUP BY 1 ORDER BY 1;

-- Distribution of days' supply by drug (Achilles 715)
SELECT drug_code, COUNT(*) AS n, MIN(days_supply) AS low, MAX(days_supply) AS high, AVG(days_supply) AS mean,
       STDDEV(days_supply) AS deviation, MEDIAN(days_supply) AS median,
       PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY days_supply) AS p90
FROM records WHERE drug_code IS NOT NULL GROUP BY drug_code ORDER BY drug_code;

-- Persons by condition, year, sex and age decile (Achilles 404)
SELECT diagnosis_code, YEAR(service_date) AS year, sex, FLOOR(age / 10) * 10 AS decile,
       COUNT(DISTINCT patient_id) AS persons
FROM records WHERE diagnosis_code IS NOT NULL GROUP BY ALL ORDER BY ALL;

-- Distinct drugs per person (Achilles 703)
SELECT COUNT(*) AS persons, MIN(drugs) AS low, MAX(drugs) AS high, AVG(drugs) AS mean, STDDEV(drugs) AS deviation,
       MEDIAN(drugs) AS median
FROM (SELECT patient_id, COUNT(DISTINCT drug_code) AS drugs FROM records WHERE drug_code IS NOT NULL GROUP BY patient_id) AS t;

-- Prevalence summary table (Sentinel)
SELECT LEFT(drug_code, 3) AS class, YEAR(service_date) AS year, sex,
       CASE WHEN age < 18 THEN '0-17' WHEN age < 65 THEN '18-64' ELSE '65+' END AS band,
       COUNT(DISTINCT patient_id) AS users, COUNT(*) AS dispensings, SUM(days_supply) AS days
FROM records WHERE drug_code IS NOT NULL GROUP BY ALL ORDER BY ALL;

-- Days' supply bands (PCORnet disp_l3_supdist2)
SELECT CASE WHEN days_supply < 1 THEN '<1' WHEN days_supply <= 15 THEN '1-15' WHEN days_supply <= 30 THEN '16-30'
            WHEN days_supply <= 60 THEN '31-60' WHEN days_supply <= 90 THEN '61-90' ELSE 'other' END AS band,
       COUNT(*) AS n, 100.0 * COUNT(*) / SUM(COUNT(*)) OVER () AS percent
FROM records WHERE drug_code IS NOT NULL GROUP BY 1 ORDER BY 1;

-- Records and patients by setting and month (PCORnet dia_l3_enctype_adate_ym), without encounters
SELECT care_setting, DATE_TRUNC('month', service_date) AS month, COUNT(*) AS records, COUNT(DISTINCT patient_id) AS patients
FROM records WHERE diagnosis_code IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- Patients with a diagnosis, a visit and a drug in one year (PCORnet xtbl_l3_dash2)
WITH recent AS (SELECT * FROM records WHERE service_date >= DATE '2026-01-01')
SELECT COUNT(*) AS patients FROM (
  SELECT patient_id FROM recent WHERE diagnosis_code IS NOT NULL
  INTERSECT SELECT patient_id FROM recent WHERE care_setting = 'outpatient'
  INTERSECT SELECT patient_id FROM recent WHERE drug_code IS NOT NULL) AS t;

-- Patient count with an inverted panel (SHRINE)
SELECT COUNT(DISTINCT patient_id) AS patients FROM records
WHERE (diagnosis_code LIKE 'E11%' OR diagnosis_code LIKE 'I10%')
  AND patient_id NOT IN (SELECT patient_id FROM records WHERE diagnosis_code LIKE 'N18%');

-- Atrial fibrillation and anticoagulants at age 38 to 89 (TriNetX)
SELECT COUNT(DISTINCT a.patient_id) AS patients FROM records a
WHERE a.diagnosis_code LIKE 'I%' AND a.age BETWEEN 38 AND 89
  AND EXISTS (SELECT 1 FROM records b WHERE b.patient_id = a.patient_id AND b.drug_code LIKE 'B01A%');

-- Broad-spectrum share, deciles over practices (OpenPrescribing)
SELECT PERCENTILE_CONT(0.1) WITHIN GROUP (ORDER BY rate) AS p10, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY rate) AS p50
FROM (SELECT owner_id, COUNT(*) FILTER (WHERE drug_code LIKE 'J01M%')::float / NULLIF(COUNT(*), 0) AS rate
      FROM records WHERE drug_code LIKE 'J%' GROUP BY owner_id) AS sites;

-- Daily percent of emergency visits (CDC NSSP)
SELECT service_date, 100.0 * COUNT(*) FILTER (WHERE diagnosis_code LIKE 'J%') / COUNT(*) AS percent
FROM records WHERE care_setting = 'emergency' GROUP BY 1 ORDER BY 1;

-- Code use by MMWR week, with the median age (CDC NSSP)
SELECT DATE_TRUNC('week', service_date + 1)::DATE - 1 AS week, COUNT(*) AS n, MEDIAN(age) AS median_age
FROM records WHERE diagnosis_code LIKE 'J%' GROUP BY 1 ORDER BY 1;

-- Facilities' coefficient of variation (CDC NSSP)
SELECT owner_id, STDDEV(n) / AVG(n) AS variation FROM (
  SELECT owner_id, DATE_TRUNC('week', service_date) AS week, COUNT(*) AS n FROM records GROUP BY 1, 2) AS weekly
GROUP BY 1 ORDER BY 1;

-- New users of a drug with an earlier diagnosis (OHDSI PhenotypeLibrary 1054), without observation periods
WITH users AS (SELECT patient_id, MIN(service_date) AS index_date FROM records WHERE drug_code LIKE 'A%' GROUP BY patient_id)
SELECT COUNT(*) AS patients FROM users u WHERE EXISTS (
  SELECT 1 FROM records r WHERE r.patient_id = u.patient_id AND r.diagnosis_code LIKE 'E%'
    AND r.service_date BETWEEN u.index_date - 365 AND u.index_date);

-- Self-controlled risk interval (Sentinel type 3), without observation periods
WITH exposed AS (SELECT patient_id, MIN(service_date) AS index_date FROM records WHERE drug_code LIKE 'J%' GROUP BY 1)
SELECT COUNT(DISTINCT CASE WHEN r.service_date BETWEEN e.index_date + 1 AND e.index_date + 21 THEN e.patient_id END) AS risk,
       COUNT(DISTINCT CASE WHEN r.service_date BETWEEN e.index_date + 22 AND e.index_date + 42 THEN e.patient_id END) AS control
FROM exposed e JOIN records r ON r.patient_id = e.patient_id WHERE r.diagnosis_code LIKE 'R%';

-- New opioid users with a lookback of one year (OpenSAFELY), without registration periods
SELECT COUNT(*) AS patients FROM (
  SELECT patient_id FROM records WHERE drug_code LIKE 'N02%' GROUP BY patient_id
  HAVING COUNT(*) FILTER (WHERE service_date BETWEEN '2026-06-01' AND '2026-06-30') > 0
     AND COUNT(*) FILTER (WHERE service_date BETWEEN '2025-06-01' AND '2026-05-31') = 0) AS t;

-- NSAID without gastroprotection (OpenSAFELY PINCER A), without registration periods
WITH flags AS (
  SELECT patient_id, MAX(CASE WHEN drug_code LIKE 'M01A%' THEN 1 ELSE 0 END) AS has_nsaid,
         MAX(CASE WHEN drug_code LIKE 'A02B%' THEN 1 ELSE 0 END) AS has_protection
  FROM records WHERE age >= 65 AND service_date >= '2026-01-01' GROUP BY patient_id)
SELECT SUM(has_nsaid) AS numerator, COUNT(*) AS denominator FROM flags WHERE has_protection = 0;
