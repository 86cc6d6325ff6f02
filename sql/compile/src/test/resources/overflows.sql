-- Constants are computed as any other values are.
SELECT 2147483647 + 1
--> fails: 2147483648 does not fit INT at line 3, column 8; use a wider type

SELECT -2147483648, -9223372036854775808, TRY_CAST(3000000000 AS INT), TRY_CAST('1e40' AS DECIMAL(38, 0))
--> [-2147483648, -9223372036854775808, null, null]

SELECT -(-2147483648)
--> [2147483648]

SELECT CAST(3000000000 AS INT)
--> fails: 3000000000 does not fit INT at line 2, column 8; use a wider type

SELECT CAST(123456.78 AS DECIMAL(7, 2))
--> fails: 123456.78 does not fit DECIMAL(7, 2) at line 2, column 8; use a wider type

SELECT CAST('1e40' AS DECIMAL(38, 0))
--> fails: 1E+40 does not fit DECIMAL(38, 0) at line 2, column 8; use a wider type

SELECT CAST(CAST('NaN' AS DOUBLE) AS BIGINT)
--> fails: NaN does not fit BIGINT at line 2, column 8; use a wider type

SELECT * FROM (VALUES (CAST(1 AS TINYINT)), (CAST(300 AS TINYINT)))
--> fails: 300 does not fit TINYINT at line 2, column 46; use a wider type

SELECT CAST(ARRAY[1, 300] AS ARRAY<TINYINT>)
--> fails: 300 does not fit TINYINT at line 2, column 8; use a wider type

-- The message gives the place of the expression that overflowed.
CREATE TABLE t (a INT, b INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT a * a,
  b * b FROM t
-- in: {"a": 2, "b": 65536}
--> fails: 4294967296 does not fit INT at line 5, column 3; use a wider type

CREATE TABLE t (v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT COUNT(*),
  SUM(v) FROM t
-- in: {"v": 2000000000}
-- in: {"v": 2000000000}
--> fails: 4000000000 does not fit INT at line 4, column 3; use a wider type

CREATE TABLE t (id INT, v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT SUM(v) FROM (SELECT id, MAX(v) AS v FROM t GROUP BY id)
-- in: {"id": 1, "v": 2000000000}
-- in: {"id": 2, "v": 2000000000}
--> fails: a sum does not fit INT at line 3, column 8; use a wider type

CREATE TABLE t (v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT VAR_POP(v) FROM t
-- in: {"v": 0}
-- in: {"v": 1000000}
--> fails: 2.5E11 does not fit INT at line 3, column 8; use a wider type

-- An output's column.
CREATE TABLE t (d DECIMAL(7, 2)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
CREATE TABLE o (d DECIMAL(7, 2)) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
INSERT INTO o SELECT d * 2 FROM t
-- in: {"d": 99999.99}
--> fails: 199999.98 does not fit DECIMAL(7, 2) at line 5, column 22; use a wider type

CREATE TABLE o (d DECIMAL(3, 2)) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
INSERT INTO o VALUES (1.5), (12.5)
--> fails: 12.5 does not fit DECIMAL(3, 2) at line 3, column 1; use a wider type

-- An input's column.
CREATE TABLE t (d DECIMAL(3, 2)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT d FROM t
-- in: {"d": 12.5}
--> fails: 12.5 does not fit DECIMAL(3, 2) at line 3, column 17; use a wider type

CREATE TABLE t (d DECIMAL(3, 2)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT d FROM t
-- in: 12.5
--> fails: 12.5 does not fit DECIMAL(3, 2) at line 2, column 17; use a wider type

CREATE TABLE t (d DECIMAL(3, 2)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json', 'json.ignore-parse-errors' = 'true');
SELECT d FROM t
-- in: {"d": 12.5}
--> [null]

-- A number that no key can equal is not found.
CREATE TABLE t (n BIGINT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT MAP[0, 'zero'][n], CASE WHEN n < 10 THEN n * n * n END, n IN (0, 1) FROM t
-- in: {"n": 4294967296}
--> [null, null, FALSE]

-- Times and intervals.
SELECT TIMESTAMPDIFF(SECOND, TIMESTAMP '1900-01-01 00:00:00', TIMESTAMP '2027-01-01 00:00:00')
--> fails: 4007750400 does not fit INT at line 3, column 8; use a wider type

SELECT TIMESTAMPADD(DAY, 2000000000, TIMESTAMP '2027-01-01 00:00:00')
--> fails: 172800000000000000 * 1000 does not fit TIMESTAMP(0) at line 2, column 8; use a wider type

SELECT DATE '2027-01-01' + INTERVAL '1' DAY * 4294967296
--> fails: 4294988115 does not fit DATE at line 2, column 8; use a wider type

SELECT TIMESTAMPADD(YEAR, 2000000000, DATE '2027-01-01')
--> fails: 24000000000 does not fit INTERVAL YEAR at line 2, column 8; use a wider type

SELECT TIMESTAMP '2027-01-01 00:00:00' + INTERVAL '1' DAY * 1e30
--> fails: 8.64E37 does not fit INTERVAL DAY at line 2, column 42; use a wider type

SELECT FROM_UNIXTIME(n) FROM (VALUES (1800000000000000000)) AS v (n)
--> fails: 1800000000000000000 * 1000 does not fit BIGINT at line 2, column 8; use a wider type

SELECT DATE '9999-12-31' + INTERVAL '1' DAY > DATE '2027-01-01', TIME '23:00:00' + INTERVAL '2' HOUR, TO_TIMESTAMP_LTZ(18446744073709551616.0, 3)
--> [TRUE, 01:00:00, null]

-- plan version 1
SELECT 2147483647 + 1, CAST(3000000000 AS INT), CAST(12.5 AS DECIMAL(3, 2))
--> fails: 2147483648 does not fit INT at line 3, column 8; use a wider type
