-- filter
SELECT k + 1, UPPER(s), p * 2, ts FROM t WHERE n > 3 OR s IS NULL

-- union
SELECT k, s FROM t UNION ALL SELECT k, s FROM c

-- group
SELECT k, COUNT(*), COUNT(n), SUM(n), AVG(n), MIN(n), MAX(s), SUM(p), AVG(p), MIN(p), MAX(ts), SUM(k), AVG(k) FROM t GROUP BY k

-- group-of-changes
SELECT k, COUNT(*), COUNT(n), SUM(n), AVG(n), MIN(n), MAX(n), MIN(s), MAX(s), SUM(p), AVG(p), MIN(p) FROM c GROUP BY k

-- group-of-other-types
SELECT s, SUM(CAST(MOD(n, 3) - 1 AS TINYINT)), AVG(CAST(n AS SMALLINT)), SUM(CAST(n AS DOUBLE)), AVG(CAST(n AS FLOAT)), MAX(CAST(n AS DOUBLE)), MIN(n > 3), COUNT(DISTINCT n > 3) FROM c GROUP BY s

-- group-of-everything
SELECT COUNT(*), SUM(n), MAX(s) FROM c

-- group-of-nothing
SELECT COUNT(*), SUM(n) FROM t WHERE n > 1000

-- group-of-groups
SELECT total, COUNT(*), MAX(k) FROM (SELECT k, s, COUNT(*) AS total FROM t GROUP BY k, s) GROUP BY total HAVING COUNT(*) > 1

-- grouping-sets
SELECT k, s, GROUPING(k), SUM(n) FROM c GROUP BY ROLLUP (k, s)

-- distinct-and-filter
SELECT k, COUNT(DISTINCT s), COUNT(DISTINCT s) FILTER (WHERE n > 3), SUM(DISTINCT n), AVG(DISTINCT p), MAX(n) FILTER (WHERE s = 'a'), COUNT(*) FILTER (WHERE p > 0) FROM t GROUP BY k

-- distinct-and-filter-of-changes
SELECT k, COUNT(DISTINCT s), COUNT(DISTINCT s) FILTER (WHERE n > 3), SUM(DISTINCT n), AVG(DISTINCT p), MAX(n) FILTER (WHERE s = 'a'), MIN(DISTINCT n) FROM c GROUP BY k

-- select-distinct
SELECT DISTINCT k, s FROM t UNION ALL SELECT DISTINCT k, s FROM c

-- ordered-aggregates
SELECT k, FIRST_VALUE(s), LAST_VALUE(n), LISTAGG(s), LISTAGG(s, '; '), LISTAGG(DISTINCT s), ARRAY_AGG(n), ARRAY_AGG(n IGNORE NULLS) FROM t GROUP BY k

-- ordered-aggregates-of-changes
SELECT k, FIRST_VALUE(id), LAST_VALUE(id), LISTAGG(s), ARRAY_AGG(n) FROM c GROUP BY k
-- Flink is asked:
SELECT k, MIN(id), MAX(id), LISTAGG(s), ARRAY_AGG(n) FROM c GROUP BY k

-- variance
SELECT k, ROUND(VAR_POP(x), 5), ROUND(VAR_SAMP(x), 5), ROUND(STDDEV_POP(x), 5), ROUND(STDDEV_SAMP(x), 5), ROUND(VARIANCE(p), 3), ROUND(STDDEV(p), 3) FROM (SELECT *, CAST(n AS DOUBLE) / 7 AS x FROM c) GROUP BY k

-- set-operations
(SELECT k, s FROM c EXCEPT SELECT k, s FROM d) UNION (SELECT k + 10, s FROM t INTERSECT SELECT k + 10, s FROM d)

-- tumble
SELECT k, window_start, window_end, window_time, COUNT(*), SUM(p), MAX(s) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '20' SECOND)) GROUP BY k, window_start, window_end, window_time

-- tumble-with-offset-and-distinct
SELECT window_start, COUNT(DISTINCT n) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '20' SECOND, INTERVAL '-7' SECOND)) GROUP BY window_start, window_end

-- hop
SELECT k, window_start, window_end, COUNT(*), AVG(n), MIN(p) FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND, INTERVAL '3' SECOND)) GROUP BY k, window_start, window_end

-- hop-with-distinct
SELECT k, window_start, window_end, COUNT(DISTINCT s) FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND)) GROUP BY k, window_start, window_end

-- cumulate
SELECT k, window_start, window_end, COUNT(*), MAX(n) FROM TABLE(CUMULATE(TABLE t, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '40' SECOND)) GROUP BY k, window_start, window_end

-- cumulate-with-distinct
SELECT window_start, window_end, COUNT(DISTINCT n) FROM TABLE(CUMULATE(TABLE t, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '40' SECOND)) GROUP BY window_start, window_end

-- session
SELECT k, window_start, window_end, window_time, COUNT(*), SUM(n) FROM TABLE(SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end, window_time

-- session-with-distinct
SELECT k, window_start, window_end, COUNT(DISTINCT s) FROM TABLE(SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end

-- windows-of-changes
SELECT k, window_start, window_end, COUNT(*), MAX(n) FROM TABLE(HOP(TABLE e, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND)) GROUP BY k, window_start, window_end

-- bare-windows
SELECT id, window_start, window_end FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '20' SECOND))
UNION ALL SELECT id, window_start, window_end FROM TABLE(CUMULATE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND))

-- bare-session
SELECT id, window_start, window_end FROM TABLE(SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND))

-- group-windows
SELECT k, TUMBLE_START(ts, INTERVAL '20' SECOND), COUNT(*) FROM t GROUP BY k, TUMBLE(ts, INTERVAL '20' SECOND)
UNION ALL SELECT k, HOP_END(ts, INTERVAL '10' SECOND, INTERVAL '25' SECOND), SUM(n) FROM t GROUP BY k, HOP(ts, INTERVAL '10' SECOND, INTERVAL '25' SECOND)
UNION ALL SELECT k, SESSION_END(ts, INTERVAL '5' SECOND), COUNT(s) FROM t GROUP BY k, SESSION(ts, INTERVAL '5' SECOND)

-- windows-of-windows
CREATE VIEW small AS SELECT k, window_time AS ts, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end, window_time;
SELECT window_start, SUM(n), COUNT(DISTINCT k) FROM TABLE(TUMBLE(TABLE small, DESCRIPTOR(ts), INTERVAL '20' SECOND)) GROUP BY window_start, window_end

-- busiest-of-each-window
CREATE VIEW counts AS SELECT k, window_start, window_end, COUNT(*) AS n FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '20' SECOND)) GROUP BY k, window_start, window_end;
SELECT a.* FROM counts a JOIN (SELECT window_start, window_end, MAX(n) AS most FROM counts GROUP BY window_start, window_end) b
ON a.window_start = b.window_start AND a.window_end = b.window_end AND a.n >= b.most

-- days-in-a-zone
SET 'table.local-time-zone' = 'Europe/Paris';
SELECT window_start, window_end, window_time, COUNT(*) FROM TABLE(TUMBLE(TABLE z, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end, window_time

-- hours-in-a-zone
SET 'table.local-time-zone' = 'Europe/Paris';
SELECT window_start, window_end, COUNT(*) FROM TABLE(CUMULATE(TABLE z, DESCRIPTOR(ts), INTERVAL '30' MINUTE, INTERVAL '1' DAY)) GROUP BY window_start, window_end

-- windows-on-the-clock
SELECT k, SUM(n) FROM (SELECT k, COUNT(*) AS n FROM TABLE(HOP(TABLE clocked, DESCRIPTOR(pt), INTERVAL '1' SECOND, INTERVAL '2' SECOND)) GROUP BY k, window_start, window_end) GROUP BY k
-- Flink is asked:
SELECT k, 2 * COUNT(*) FROM t GROUP BY k

-- first-by-time
SELECT k, s, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, s ORDER BY ts) AS r FROM t) WHERE r = 1

-- last-by-time
SELECT id, k, s, ts, r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, s ORDER BY ts DESC) AS r FROM t) WHERE r = 1

-- first-and-last-to-arrive
SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, s ORDER BY pt) AS r FROM clocked) WHERE r = 1
UNION ALL SELECT -id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, s ORDER BY pt DESC) AS r FROM clocked) WHERE r = 1

-- top-one
SELECT id, k, p FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY p DESC, s, id) AS r FROM t) WHERE r <= 1

-- top-n
SELECT id, k, p, r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY p DESC, s, id) AS r FROM t) WHERE r <= 3

-- top-n-without-ranks
SELECT id, k FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY n, id DESC) AS r FROM t) WHERE r < 5

-- top-n-of-changes
SELECT id, k, s, r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY s DESC NULLS FIRST, p NULLS LAST, id) AS r FROM c) WHERE r <= 3

-- second-and-third
SELECT id, k FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY n, id) AS r FROM c) WHERE r BETWEEN 2 AND 3

-- top-n-of-groups
SELECT k, s, COUNT(*) AS total FROM c GROUP BY k, s ORDER BY total DESC, k, s LIMIT 4

-- window-top-n
SELECT id, window_start, r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY p DESC, id) AS r
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '20' SECOND))) WHERE r <= 3

-- window-deduplication
SELECT id, k, window_start FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, k ORDER BY ts DESC) AS r
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '5' SECOND))) WHERE r = 1

-- over-range
SELECT id, COUNT(*) OVER w, SUM(n) OVER w, MAX(p) OVER w, AVG(n) OVER w, AVG(p) OVER w, COUNT(DISTINCT s) OVER w FROM t WINDOW w AS (PARTITION BY k ORDER BY ts RANGE BETWEEN INTERVAL '15' SECOND PRECEDING AND CURRENT ROW)

-- over-rows
SELECT id, SUM(p) OVER w, MIN(s) OVER w FROM t WINDOW w AS (PARTITION BY k ORDER BY ts ROWS BETWEEN 2 PRECEDING AND CURRENT ROW)

-- over-everything-before
SELECT id, SUM(n) OVER (ORDER BY ts), MAX(s) OVER (ORDER BY ts) FROM t

-- over-arrivals
SELECT id, SUM(n) OVER (PARTITION BY k ORDER BY pt ROWS BETWEEN 3 PRECEDING AND CURRENT ROW) FROM clocked

-- lag
SELECT id, LAG(n) OVER w, LAG(s, 2) OVER w, LAG(id, 1, CAST(-1 AS BIGINT)) OVER w FROM z WINDOW w AS (PARTITION BY k ORDER BY ts)

-- row-number
SELECT id, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) FROM t

-- inner-join
SELECT t.id, u.id FROM t JOIN u ON t.k = u.k AND t.s = u.s AND t.n < u.n

-- join-of-unlike-keys
SELECT t.id, c.id FROM t JOIN c ON t.k = c.n AND t.p = c.k

-- join-on-null
SELECT c.id, d.id FROM c JOIN d ON c.k IS NOT DISTINCT FROM d.k AND c.s = d.s

-- left-join
SELECT t.id, u.id, u.p FROM t LEFT JOIN u ON t.k = u.k AND t.n = u.n AND t.p > u.p

-- right-join-of-changes
SELECT c.k, d.s FROM c RIGHT JOIN d ON c.k = d.k AND c.s = d.s

-- full-join-of-changes
SELECT c.k, c.n, d.k, d.n FROM c FULL JOIN d ON c.k = d.k AND c.n > d.n + 3

-- cross-join
SELECT c.id, d.id FROM c, d WHERE c.n > d.n + 8

-- subqueries
SELECT id FROM c WHERE n IN (SELECT n FROM d WHERE s = 'a') OR NOT EXISTS (SELECT 1 FROM d WHERE d.k = c.k AND d.s = c.s)

-- not-in
SELECT id FROM c WHERE n NOT IN (SELECT n FROM d WHERE n < 4) UNION ALL SELECT -id FROM c WHERE n NOT IN (SELECT n FROM t)

-- not-in-nothing
SELECT id FROM c WHERE n NOT IN (SELECT n FROM d WHERE n > 1000)

-- scalar-subquery
SELECT id, (SELECT MAX(n) FROM d WHERE d.k = c.k) FROM c WHERE n > (SELECT AVG(n) FROM d)

-- interval-join
SELECT t.id, u.id FROM t, u WHERE t.k = u.k AND u.ts BETWEEN t.ts - INTERVAL '2' SECOND AND t.ts + INTERVAL '5' SECOND

-- full-interval-join
SELECT t.id, u.id FROM t FULL JOIN u ON t.k = u.k AND u.ts > t.ts + INTERVAL '1' SECOND AND u.ts - INTERVAL '9' SECOND < t.ts AND t.n <> u.n

-- window-after-interval-join
CREATE VIEW pairs AS SELECT t.k, t.ts, u.n FROM t LEFT JOIN u ON t.k = u.k AND u.ts BETWEEN t.ts AND t.ts + INTERVAL '20' SECOND;
SELECT window_start, COUNT(*), SUM(n) FROM TABLE(TUMBLE(TABLE pairs, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY window_start, window_end

-- full-window-join
SELECT a.id, b.id, a.window_start, b.window_end
FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND)) a FULL JOIN TABLE(TUMBLE(TABLE u, DESCRIPTOR(ts), INTERVAL '10' SECOND)) b
ON a.k = b.k AND a.window_start = b.window_start AND a.window_end = b.window_end AND a.n <> b.n

-- temporal-join
SELECT t.id, r.p FROM t LEFT JOIN r FOR SYSTEM_TIME AS OF t.ts ON t.k = r.k

-- temporal-join-with-a-view
CREATE VIEW latest AS SELECT k, n, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) AS place FROM r) WHERE place = 1;
SELECT t.id, l.n FROM t JOIN latest FOR SYSTEM_TIME AS OF t.ts AS l ON t.k = l.k AND t.n <> l.n
-- Flink is asked:
SELECT t.id, l.n FROM t JOIN r FOR SYSTEM_TIME AS OF t.ts AS l ON t.k = l.k AND t.n <> l.n

-- lookup-join
SELECT a.id, f.id FROM clocked a LEFT JOIN f FOR SYSTEM_TIME AS OF a.pt ON MOD(a.id, 5) = f.k AND a.s = f.s
-- Flink is asked:
SELECT a.id, f.id FROM t a LEFT JOIN f ON MOD(a.id, 5) = f.k AND a.s = f.s

-- unnest
SELECT id, x FROM c CROSS JOIN UNNEST(ARRAY[n, id]) AS e (x)

-- subqueries-of-nothing
SELECT id, (SELECT COUNT(*) + 1 FROM d WHERE n > 1000), (SELECT MAX(n) FROM d WHERE n > 1000), (SELECT s FROM t WHERE id = 3) FROM c WHERE NOT EXISTS (SELECT 1 FROM d WHERE n > 1000)

-- correlated-count
SELECT id FROM c WHERE (SELECT COUNT(*) FROM d WHERE d.k = c.k AND d.s = c.s) < 2
-- Flink is asked:
SELECT c.id FROM c LEFT JOIN d ON d.k = c.k AND d.s = c.s GROUP BY c.id HAVING COUNT(d.id) < 2

-- correlated-not-in
SELECT id FROM c WHERE n NOT IN (SELECT n FROM d WHERE d.k = c.k AND d.p > c.p)

-- subquery-beside-unnest
SELECT id, x FROM c CROSS JOIN UNNEST(ARRAY[n, id]) AS e (x) WHERE x IN (SELECT n FROM d)

-- cube
SELECT k, s, GROUPING(k, s), COUNT(DISTINCT n) FROM t GROUP BY CUBE (k, s)

-- values
SELECT t.id, v.word FROM t JOIN (VALUES (1, 'one'), (2, 'second'), (CAST(NULL AS INT), 'none')) AS v (k, word) ON t.k = v.k

-- window-of-a-union
SELECT window_start, COUNT(*) FROM TABLE(TUMBLE((SELECT * FROM (SELECT ts FROM t UNION ALL SELECT ts FROM u)), DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end

-- repeated-changes
SET 'table.exec.source.cdc-events-duplicate' = 'true';
SELECT k, COUNT(*), SUM(n) FROM g GROUP BY k

-- order-by-time
SELECT id, ts FROM t ORDER BY ts, n DESC

-- rank-with-a-filter
SELECT id, r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY n DESC, id) AS r FROM c) WHERE r <= 4 AND s <> 'a' AND k > 0

-- nested-keys
SELECT a[1], m['k'], COUNT(*), COUNT(DISTINCT b) FROM (SELECT ARRAY[k, k] AS a, MAP['k', s] AS m, CAST(s AS BYTES) AS b FROM c) GROUP BY a, m['k']

-- nested-columns-in-a-join
SELECT x.a, x.m, x.b, d.id FROM (SELECT k, s, ARRAY[n, id] AS a, MAP['k', p] AS m, CAST(s AS BYTES) AS b, COUNT(*) FROM c GROUP BY k, s, n, id, p) x LEFT JOIN d ON x.k = d.k AND x.b = CAST(d.s AS BYTES)

-- variance-of-whole-numbers
SELECT k, VAR_POP(n), STDDEV_SAMP(n), VAR_SAMP(p) FROM t GROUP BY k

-- sessions-in-a-zone
SET 'table.local-time-zone' = 'Asia/Kolkata';
SELECT k, window_start, window_end, COUNT(*) FROM TABLE(SESSION(TABLE z PARTITION BY k, DESCRIPTOR(ts), INTERVAL '2' HOUR)) GROUP BY k, window_start, window_end

-- group-windows-in-a-zone
SET 'table.local-time-zone' = 'Europe/Paris';
SELECT TUMBLE_START(ts, INTERVAL '1' DAY), TUMBLE_END(ts, INTERVAL '1' DAY), COUNT(*) FROM z GROUP BY TUMBLE(ts, INTERVAL '1' DAY)

-- sessions-of-changes
SELECT k, window_start, window_end, COUNT(*) FROM TABLE(SESSION(TABLE e PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND)) GROUP BY k, window_start, window_end

-- filter-after-a-session
SELECT k, window_start, window_end, COUNT(*) FROM TABLE(SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts), INTERVAL '5' SECOND)) WHERE n > 3 GROUP BY k, window_start, window_end

-- two-orders-of-over
SELECT id, total, COUNT(*) OVER (PARTITION BY s ORDER BY ts) FROM (SELECT *, SUM(n) OVER (PARTITION BY k ORDER BY ts) AS total FROM t)

-- limit
SELECT id FROM t LIMIT 3

-- plain-untidy-json
SELECT * FROM untidy_json
-- Flink is asked:
SELECT id, n, s, p, b, CAST(DATE_FORMAT(ts, 'yyyy-MM-dd HH:mm:ss.SSS') AS TIMESTAMP(3)) AS ts, d FROM untidy_json

-- plain-untidy-json-in-first-plan
SELECT * FROM untidy_json

-- plain-untidy-csv
SELECT * FROM untidy_csv

-- plain-unnest
SELECT id, x, place FROM c CROSS JOIN UNNEST(ARRAY[k, n]) WITH ORDINALITY AS a (x, place) WHERE x IS DISTINCT FROM 1

-- plain-unnest-of-maps-and-rows
SELECT id, name, x, y FROM t CROSS JOIN UNNEST(MAP['k', k, 'id', id]) AS a (name, x)
  LEFT JOIN UNNEST(CASE WHEN k > 1 THEN ARRAY[ROW(s, k)] END) AS b (y, z) ON TRUE

-- plain-values
SELECT n, s FROM (VALUES (1, 'a'), (2 + 1, 'bcd'), (3.5, CAST(NULL AS STRING))) AS v (n, s) UNION ALL SELECT k, s FROM t

-- plain-long-lists
SELECT id, id IN (1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233, 377, 610, 987, 1597, -1), COALESCE(p, n, k),
  s NOT IN ('a', 'bb', 'c1', 'c2', 'c3', 'c4', 'c5', 'c6', 'c7', 'c8', 'c9', 'd1', 'd2', 'd3', 'd4', '') FROM t

-- plain-table-function
CREATE FUNCTION up_to AS 'dev.reprise.sql.oracle.FlinkFunctions$UpTo';
SELECT id, i FROM c LEFT JOIN LATERAL TABLE(up_to(k)) AS a (i) ON TRUE

-- hinted-parameter
CREATE FUNCTION spelt AS 'dev.reprise.sql.oracle.FlinkFunctions$Spelt';
SELECT id, spelt(n), spelt(CAST(n AS DECIMAL(12, 1))) FROM c

-- plain-aggregate-function
CREATE FUNCTION squares AS 'dev.reprise.sql.oracle.FlinkFunctions$Squares';
SELECT k, squares(n), squares(id) FILTER (WHERE n > 3) FROM c GROUP BY k

-- long-values-in-joins
CREATE VIEW wide AS SELECT k, s, REPEAT('é', 70000) || s AS text FROM c WHERE id < 30;
SELECT a.k, MD5(a.text), MD5(b.text) FROM wide a FULL JOIN wide b ON a.text = b.text AND a.k < b.k

-- long-values-in-aggregates
CREATE VIEW wide AS SELECT k, REPEAT('a', 35000 * MOD(id, 3)) || s AS text FROM c;
SELECT k, COUNT(DISTINCT text), MD5(MIN(text)), MD5(MAX(text)) FROM wide GROUP BY k

-- long-values-as-keys
SELECT MD5(text), n FROM (SELECT REPEAT('a', 70000) || s AS text, COUNT(*) AS n FROM c GROUP BY REPEAT('a', 70000) || s)

-- lateral-with-limit
SELECT a.k, id FROM (SELECT DISTINCT k FROM t) a, LATERAL (SELECT id FROM c WHERE k = a.k ORDER BY id DESC LIMIT 2)
-- Flink is asked:
SELECT a.k, id FROM (SELECT DISTINCT k FROM t) a JOIN (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC) AS r FROM c) b ON a.k = b.k WHERE r <= 2

-- lateral-with-aggregate
SELECT id, most FROM t, LATERAL (SELECT s, MAX(n) AS most FROM c WHERE c.k = t.k GROUP BY s)

-- json-of-totals
SELECT JSON_OBJECT('k' VALUE k, 'total' VALUE SUM(n), 'range' VALUE JSON_ARRAY(MIN(n), MAX(n))) FROM c GROUP BY k

-- json-of-a-subquerys-json
SELECT JSON_OBJECT('inner' VALUE o) FROM (SELECT JSON_OBJECT('k' VALUE k) AS o FROM t)
