SELECT id, buyer, total, tags, attrs, ship, items, ts FROM orders;
--> [1, ann, 21.00, [a, NULL], {x=1}, (Oslo, 2027-01-02 00:00:00.000), [(s, 1), (t, 2)], 2027-01-01 00:00:01.000]
--> [2, bob, 9.99, [], null, (NULL, NULL), null, 2027-01-01 00:00:04.250]
--> [3, ann, null, [b], null, null, null, 2027-01-01 00:00:12.000]
--> [4, null, null, null, null, null, null, 2027-01-01 00:00:31.000]

SELECT * FROM rates;
--> [EUR, 1.5, 2027-01-01 00:00:10.000]
--> [USD, 0.9, 2027-01-01 00:00:00.000]

SELECT ship.city, ship.eta, tags[1], attrs['x'], items[2].sku, CARDINALITY(tags) FROM orders;
--> [Oslo, 2027-01-02 00:00:00.000, a, 1, t, 2]
--> [null, null, b, null, null, 1]
--> [null, null, null, null, null, 0]
--> [null, null, null, null, null, null]

SELECT id, qty > 1 AND price > 5, qty > 2 OR price > 5, NOT qty > 2, buyer IN ('ann', 'x'), qty NOT IN (2, CAST(NULL AS INT)),
  qty BETWEEN 1 AND 2, buyer IS DISTINCT FROM 'ann', (qty > 2) IS NOT TRUE FROM orders;
--> [1, TRUE, TRUE, TRUE, TRUE, FALSE, TRUE, FALSE, TRUE]
--> [2, FALSE, TRUE, FALSE, FALSE, null, FALSE, TRUE, FALSE]
--> [3, FALSE, null, TRUE, TRUE, null, FALSE, FALSE, TRUE]
--> [4, null, TRUE, null, null, null, null, TRUE, TRUE]

SELECT id FROM orders WHERE qty <> 0 AND 6 / qty = 2 OR buyer IS NULL;
--> [2]
--> [4]

SELECT price + qty, price / 3, price % 2, -price, qty / 2, qty % 2, price * 1.5e0, 0.908 * id, ROUND(price, 1) FROM orders;
--> [12.50, 3.5000000000000, 0.50, -10.50, 1, 0, 15.75, 0.908, 10.5]
--> [6.33, 1.1100000000000, 1.33, -3.33, 1, 1, 4.995, 1.816, 3.3]
--> [null, 2.3333333333333, 1.00, -7.00, null, null, 10.5, 3.632, 7.0]
--> [null, null, null, null, 0, 0, null, 2.724, null]

SELECT CASE WHEN qty > 2 THEN 'many' WHEN qty > 0 THEN 'few' END, COALESCE(buyer, cur, '-'), NULLIF(qty, 0), IFNULL(price, 0),
  IF(qty > 2, 1, 2.5), GREATEST(qty, id) FROM orders;
--> [few, ann, 2, 10.50, 2.5, 2]
--> [many, bob, 3, 3.33, 1.0, 3]
--> [null, -, null, 7.00, 2.5, null]
--> [null, ann, null, 0.00, 2.5, 3]

SELECT CAST(price AS INT), CAST(qty AS STRING), TRY_CAST(buyer AS INT), CAST(ts AS DATE), CAST(ts AS TIMESTAMP(0)), CAST(2.7 AS INT),
  CAST(buyer AS CHAR(2)), CAST(ARRAY[qty] AS ARRAY<DOUBLE>), CAST(ROW(id, buyer) AS ROW<a INT, b STRING>) FROM orders;
--> [10, 2, null, 2027-01-01, 2027-01-01 00:00:01, 2, an, [2.0], (1, ann)]
--> [3, 3, null, 2027-01-01, 2027-01-01 00:00:04, 2, bo, [3.0], (2, bob)]
--> [7, null, null, 2027-01-01, 2027-01-01 00:00:31, 2, null, [NULL], (4, NULL)]
--> [null, 0, null, 2027-01-01, 2027-01-01 00:00:12, 2, an, [0.0], (3, ann)]

SELECT ts + INTERVAL '100' DAY, ts - INTERVAL '1' MONTH, TIMESTAMPADD(HOUR, qty, ts), TIMESTAMPDIFF(SECOND, ts, ship.eta),
  EXTRACT(SECOND FROM ts), YEAR(ts), FLOOR(ts TO MINUTE), DATE_FORMAT(ts, 'HH:mm:ss'), ts > '2027-01-01 00:00:05',
  ts < TIMESTAMP '2027-01-01 00:00:04.3' FROM orders;
--> [2027-04-11 00:00:01.000, 2026-12-01 00:00:01.000, 2027-01-01 02:00:01.000, 86399, 1, 2027, 2027-01-01 00:00:00.000, 00:00:01, FALSE, TRUE]
--> [2027-04-11 00:00:04.250, 2026-12-01 00:00:04.250, 2027-01-01 03:00:04.250, null, 4, 2027, 2027-01-01 00:00:00.000, 00:00:04, FALSE, TRUE]
--> [2027-04-11 00:00:12.000, 2026-12-01 00:00:12.000, 2027-01-01 00:00:12.000, null, 12, 2027, 2027-01-01 00:00:00.000, 00:00:12, TRUE, FALSE]
--> [2027-04-11 00:00:31.000, 2026-12-01 00:00:31.000, null, null, 31, 2027, 2027-01-01 00:00:00.000, 00:00:31, TRUE, FALSE]

SELECT UPPER(buyer) || '#"\', SUBSTRING(buyer FROM 2), TRIM(LEADING 'a' FROM buyer), buyer LIKE 'a%', CONCAT_WS('-', buyer, cur),
  REGEXP_EXTRACT(buyer, '(.)n', 1), CHAR_LENGTH('é😀'), POSITION('n' IN buyer), PI(), SQRT(qty) FROM orders;
--> [ANN#"\, nn, nn, TRUE, ann-EUR, a, 2, 2, 3.141592653589793, 0.0]
--> [ANN#"\, nn, nn, TRUE, ann-EUR, a, 2, 2, 3.141592653589793, 1.4142135623730951]
--> [BOB#"\, ob, bob, FALSE, bob-USD, null, 2, 0, 3.141592653589793, 1.7320508075688772]
--> [null, null, null, null, , null, 2, null, 3.141592653589793, null]

SET 'table.local-time-zone' = 'Europe/Paris';
SELECT TO_TIMESTAMP_LTZ(1814400000000, 3), TO_TIMESTAMP_LTZ(0, 3), CAST(TO_TIMESTAMP_LTZ(4118083200, 0) AS TIMESTAMP(0));
--> [2027-07-01 02:00:00.000, 1970-01-01 01:00:00.000, 2100-07-01 02:00:00]

SELECT CURRENT_TIMESTAMP, NOW(), LOCALTIMESTAMP, CURRENT_DATE, UNIX_TIMESTAMP(), CHAR_LENGTH(UUID()), RAND() < 1;
--> [2000-01-01 00:00:00.000, 2000-01-01 00:00:00.000, 2000-01-01 00:00:00.000, 2000-01-01, 946684800, 36, TRUE]

SELECT r = r FROM (SELECT RAND() AS r FROM orders);
--> [TRUE]
--> [TRUE]
--> [TRUE]
--> [TRUE]

SELECT * FROM (VALUES (1, 'a'), (2 + 1, 'bcd'), (3.5, NULL)) AS v (n, s);
--> [1.0, a]
--> [3.0, bcd]
--> [3.5, null]

SELECT id, tag FROM orders CROSS JOIN UNNEST(tags) AS u (tag);
--> [1, a]
--> [1, null]
--> [3, b]

SELECT id, sku, n FROM orders LEFT JOIN UNNEST(items) AS u (sku, n) ON TRUE;
--> [1, s, 1]
--> [1, t, 2]
--> [2, null, null]
--> [3, null, null]
--> [4, null, null]

SELECT id, k, v, tag, place FROM orders, UNNEST(attrs) AS a (k, v), UNNEST(tags) WITH ORDINALITY AS u (tag, place) WHERE v > 0;
--> [1, x, 1, a, 1]
--> [1, x, 1, null, 2]

SELECT id, buyer FROM orders WHERE id < 3 UNION ALL SELECT rate, cur FROM rates;
--> [0.9, USD]
--> [1.0, ann]
--> [1.5, EUR]
--> [2.0, bob]

CREATE TEMPORARY VIEW big (who, amount) AS SELECT buyer, total FROM orders WHERE total > 10;
WITH named AS (SELECT * FROM big) SELECT who, amount FROM named;
--> [ann, 21.00]

SELECT REGEXP(REPEAT('a', 100000 * CAST(id AS INT)), '^(a|b)*$'), REPEAT(buyer, 50000) SIMILAR TO '(a|n)*' FROM orders WHERE id = 1;
--> [TRUE, TRUE]

CREATE TABLE t (b BOOLEAN, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT * FROM t;
-- in: {"b":1}
-- in: {"b":"yes"}
-- in: {"b":" True","s":[1.50,1e2]}
--> [TRUE, [1.5,100.0]]
--> [TRUE, null]
--> [TRUE, null]

CREATE TABLE t (id INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT id, LAG(id) OVER w, SUM(id) OVER w, ROW_NUMBER() OVER w FROM t WINDOW w AS (ORDER BY ts);
-- in: {"id":1,"ts":"1999-01-01 10:00:00"}
-- in: {"id":2,"ts":"1999-01-01 10:00:00"}
-- in: {"id":3,"ts":"1999-01-01 10:00:00"}
--> [1, null, 6, 1]
--> [2, 1, 6, 2]
--> [3, 2, 6, 3]

SET 'table.local-time-zone' = 'Europe/Paris';
CREATE TABLE t (id BIGINT, paid TIMESTAMP_LTZ(3), ts AS CAST(paid AS TIMESTAMP(3)), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT o.id FROM orders o JOIN t ON t.id = o.id AND t.ts BETWEEN o.ts AND o.ts + INTERVAL '2' MINUTE;
-- in: {"id":1,"paid":"2026-12-31 23:01:00Z"}
--> [1]

CREATE TABLE t (s STRING NOT NULL) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
CREATE TABLE o (a VARCHAR(3), b CHAR(4), c ARRAY<VARCHAR(1)>) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
INSERT INTO o SELECT s, 'ab', ARRAY[s] FROM t;
-- in: abcdef
--> {"a":"abc","b":"ab  ","c":["a"]}

CREATE TABLE t (s STRING NOT NULL) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
CREATE TABLE o (a VARCHAR(3) PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'url', 'url' = 'own://o');
INSERT INTO o SELECT s FROM t;
-- in: abcdef
--> fails: o.a is given a longer value than its type holds, and is in the primary key

SELECT FROM_BASE64(s) FROM (VALUES '/9j/') AS v (s);
--> fails: FROM_BASE64 gives bytes that are not UTF-8; put CAST(... AS BYTES) directly around it

SELECT MAP[x'01', 7][x'02'], MAP[ENCODE('a', 'UTF-8'), 7][ENCODE('a', 'UTF-8')];
--> [null, 7]

CREATE TABLE t (s STRING NOT NULL, d DECIMAL(5, 0) NOT NULL) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT COUNT(SUBSTRING(s, 1, -1)), COUNT(TRY_CAST(d AS DECIMAL(2, 0))), COUNT(x) FROM (SELECT *, SUBSTRING(s, 2, -1) AS x FROM t);
-- plan version 1
-- in: abc,12345
--> [0, 0, 0]

CREATE TABLE t (id INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY ts DESC) AS n
  FROM SESSION(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) WHERE n = 1;
-- in: {"id":1,"ts":"1999-01-01 10:00:00"}
-- in: {"id":2,"ts":"1999-01-01 10:00:00"}
--> [2]

SELECT STDDEV_SAMP(n), VAR_SAMP(n) FROM (VALUES 5, 5, 3, 5) AS v (n);
--> [1, 1]

CREATE TABLE t (a DOUBLE, b FLOAT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT GREATEST(a, 1), GREATEST(1, a), LEAST(a, 1), LEAST(1, a), GREATEST(b, 2, 3), LEAST(3, 2, b) FROM t;
-- in: NaN,NaN
--> [NaN, NaN, 1.0, 1.0, NaN, 2.0]

CREATE TABLE t (k INT, v DOUBLE) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT k, SUM(v), AVG(v), SUM(CAST(v AS FLOAT)), VAR_POP(v) FROM t GROUP BY k;
-- in: {"op":"c","after":{"k":1,"v":1}}
-- in: {"op":"c","after":{"k":1,"v":1e20}}
-- in: {"op":"u","before":{"k":1,"v":1e20},"after":{"k":1,"v":2}}
-- in: {"op":"c","after":{"k":2,"v":1}}
-- in: {"op":"c","after":{"k":2,"v":"NaN"}}
-- in: {"op":"u","before":{"k":2,"v":"NaN"},"after":{"k":2,"v":"Infinity"}}
-- in: {"op":"u","before":{"k":2,"v":"Infinity"},"after":{"k":3,"v":"-Infinity"}}
--> [1, 3.0, 1.5, 3.0, 0.25]
--> [2, 1.0, 1.0, 1.0, 0.0]
--> [3, -Infinity, -Infinity, -Infinity, NaN]

CREATE TABLE t (v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT v, (SELECT v FROM t) FROM t;
-- in: {"op":"c","after":{"v":1}}
-- in: {"op":"c","after":{"v":2}}
-- in: {"op":"d","before":{"v":1}}
--> [2, 2]

CREATE TABLE t (v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT v, (SELECT v FROM t) FROM t;
-- in: {"op":"c","after":{"v":1}}
-- in: {"op":"c","after":{"v":2}}
--> fails: a subquery that is used as a value has several rows

CREATE TABLE t (s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT CARDINALITY(SPLIT(s, ',')), CARDINALITY(SPLIT(s, '')) FROM t;
-- in: {"s":""}
--> [0, 0]

CREATE TABLE t (s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT RPAD(s, 2, '.'), LPAD(s, 2, '.'), RPAD('a', 2, SUBSTRING(s, 2, 1)), LPAD('a', 2, SUBSTRING(s, 2, 1)), OVERLAY(s PLACING '-' FROM 3 FOR 1) FROM t;
-- in: {"s":"a\ud83d\ude00b"}
--> [a?, a?, a?, ?a, a?-b]

CREATE TABLE t (id INT, h MAP<STRING, BYTES>) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT CARDINALITY(ARRAY_AGG(h)), MAP_KEYS(FIRST_VALUE(h)) FROM t;
-- in: {"op":"c","after":{"id":1,"h":{"from":"b2xk"}}}
-- in: {"op":"c","after":{"id":2,"h":{"to":"bmV3"}}}
-- in: {"op":"d","before":{"id":1,"h":{"from":"b2xk"}}}
--> [1, [to]]

CREATE TABLE t (s STRING NOT NULL) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT MAX(CAST(s AS DATE)) FILTER (WHERE s <> '-'), MIN(CAST(CAST(s AS DATE) AS STRING)) FILTER (WHERE s <> '-'), MAX(CAST(s AS DATE) > DATE '2000-01-01') FILTER (WHERE s <> '-') FROM t;
-- in: {"s":"-"}
-- in: {"s":"2027-01-01"}
--> [2027-01-01, 2027-01-01, TRUE]

-- Text keeps its fraction when it is compared with a number.
-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s, s = 0, id <> s, s < 2, s > 1, s IN (1, 2), s NOT IN (0, 1), id IN ('1.5', '3'), s BETWEEN 0 AND 1, id BETWEEN '1.5' AND '2.5', s = 1.5, s = 0.8, s IS DISTINCT FROM 1, CASE s WHEN 1 THEN 'one' ELSE 'other' END, NULLIF(id, s), id = '1', id = '1.5' FROM t
--> [0.75, FALSE, TRUE, TRUE, FALSE, FALSE, TRUE, TRUE, TRUE, FALSE, FALSE, FALSE, TRUE, other, 3, FALSE, FALSE]
--> [1.50, FALSE, TRUE, TRUE, TRUE, FALSE, TRUE, FALSE, FALSE, FALSE, TRUE, FALSE, TRUE, other, 1, TRUE, FALSE]
--> [2.0, FALSE, FALSE, FALSE, TRUE, TRUE, TRUE, FALSE, FALSE, TRUE, FALSE, FALSE, TRUE, other, null, FALSE, FALSE]

-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT a.s, b.id FROM t a JOIN t b ON a.s = b.id
--> [2.0, 2]

-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s FROM t WHERE s IN (SELECT id FROM t)
--> [2.0]

-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT id FROM t WHERE id IN (SELECT s FROM t)
--> [2]

-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s FROM t WHERE s > (SELECT MIN(id) FROM t)
--> [1.50]
--> [2.0]

-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s, s = 1, COUNT(*) FROM t GROUP BY s, s = 1 HAVING s > COUNT(*)
--> [1.50, FALSE, 1]
--> [2.0, FALSE, 1]

-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s FROM t WHERE (id, s) IN ((1, 1), (2, 2))
--> [2.0]

-- plan version 1
-- in: {"id":1,"s":"1.50"}
-- in: {"id":2,"s":"2.0"}
-- in: {"id":3,"s":"0.75"}
CREATE TABLE t (id INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s FROM t WHERE s = 0
--> fails: text would lose its fraction as it is compared with a number; move the script to the newest plan version, or cast the text

-- LAG gives its default as it is written.
-- in: {"c":"GB","n":1}
-- in: {"c":"FR","n":2}
CREATE TABLE t (c VARCHAR(2), n INT, pt AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT LAG(c, 1, 'NONE') OVER w, LAG(CAST(c AS CHAR(3)), 1, '-') OVER w, LAG(n, 1, 0.5) OVER w, LAG(n, 1, 0) OVER w, LAG(c, 1, NULL) OVER w FROM t WINDOW w AS (ORDER BY pt)
--> [GB, GB , 1.0, 1, GB]
--> [NONE, -, 0.5, 0, null]

-- in: {"ts":"2027-01-01 00:00:00","n":1999}
-- in: {"ts":"2027-01-01 00:00:00","n":-1}
-- in: {"ts":"2027-01-01 00:00:00"}
CREATE TABLE t (ts TIMESTAMP(3), n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT TIMESTAMPADD(MICROSECOND, n, ts), TIMESTAMPADD(NANOSECOND, n, CAST(ts AS TIMESTAMP(6))), TIMESTAMPADD(MICROSECOND, 5, CAST(ts AS TIMESTAMP_LTZ(6))), TIMESTAMPADD(MICROSECOND, 5, CAST(ts AS DATE)) FROM t
--> [2026-12-31 23:59:59.999999, 2026-12-31 23:59:59.999999000, 2027-01-01 00:00:00.000005, 2027-01-01]
--> [2027-01-01 00:00:00.001999, 2027-01-01 00:00:00.000001000, 2027-01-01 00:00:00.000005, 2027-01-01]
--> [null, null, 2027-01-01 00:00:00.000005, 2027-01-01]

-- in: {"n":0}
-- in: {"n":5}
CREATE TABLE t (n INT NOT NULL) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT COUNT(DISTINCT ROW(10 / n, ROW(n, 'a'))) FILTER (WHERE n <> 0) FROM t
--> [1]

-- in: {"id":1,"s":"1","ms":1}
-- in: {"id":2,"s":"1.5","ms":2}
CREATE TABLE t (id BIGINT PRIMARY KEY NOT ENFORCED, s STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT a.s, b.id FROM t a LEFT JOIN t FOR SYSTEM_TIME AS OF a.ts b ON b.id = a.s
--> [1, 1]
--> [1.5, null]

-- in: {"n":7,"s":"7"}
-- in: {"n":8,"s":"007"}
-- in: {"n":9,"s":"10"}
CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT n FROM t WHERE n IN (SELECT s FROM t)
--> [7]

-- in: {"n":7,"s":"7"}
-- in: {"n":8,"s":"007"}
-- in: {"n":9,"s":"10"}
CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT n, n > ALL (SELECT s FROM t), n < SOME (SELECT s FROM t) FROM t
--> [7, FALSE, TRUE]
--> [8, FALSE, TRUE]
--> [9, FALSE, TRUE]

-- in: {"d":"2020-01-02","s":"2020-01-02"}
-- in: {"d":"2020-01-03","s":"2020-1-2"}
CREATE TABLE t (d DATE, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT d, (SELECT COUNT(*) FROM t b WHERE b.s = a.d) FROM t a
--> [2020-01-02, 2]
--> [2020-01-03, 0]

-- in: {"d":"2020-01-02","s":"2020-01-02"}
-- in: {"d":"2020-01-03","s":"2020-1-2"}
CREATE TABLE t (d DATE, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT d FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.s = a.d)
--> [2020-01-02]

-- in: {"x":9007199254740992,"n":9007199254740992}
-- in: {"x":1,"n":9007199254740993}
CREATE TABLE t (x DOUBLE, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT COUNT(*) FROM t WHERE x IN (SELECT n FROM t)
--> [1]

-- in: {"n":5,"s":"5.5"}
-- in: {"n":6,"s":"6.0"}
CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT n FROM t WHERE n = SOME (SELECT s FROM t)
--> [6]

-- plan version 1
-- in: {"n":5,"s":"5.5"}
-- in: {"n":6,"s":"6.0"}
CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s FROM t WHERE s > 3
--> [5.5]
--> [6.0]

-- plan version 1
-- in: {"n":5,"s":"5.5"}
-- in: {"n":6,"s":"6.0"}
CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s FROM t WHERE s > n
--> fails: text would lose its fraction as it is compared with a number; move the script to the newest plan version, or cast the text

-- plan version 1
-- in: {"n":5,"s":"5.5"}
-- in: {"n":6,"s":"6.0"}
CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s >= n, s < n, n <= s, n > s FROM t
--> [TRUE, FALSE, TRUE, FALSE]
--> [TRUE, FALSE, TRUE, FALSE]

-- plan version 1
-- in: {"n":5}
CREATE TABLE t (n INT, pt AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT LAG(n, 1, 0.5) OVER (ORDER BY pt) FROM t
--> fails: LAG's default would be cut to its column's type; move the script to the newest plan version, or cast the column

-- plan version 1
-- in: {"n":5}
CREATE TABLE t (n INT, pt AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT LAG(n, 1, 2.0) OVER (ORDER BY pt) FROM t
--> [2.0]

-- plan version 1
-- in: {"n":1500,"ts":"2027-01-01 00:00:00"}
CREATE TABLE t (n INT, ts TIMESTAMP(6)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT TIMESTAMPADD(MICROSECOND, n, ts) FROM t
--> fails: TIMESTAMPADD would drop part of a millisecond; move the script to the newest plan version, or round the amount

-- plan version 1
-- in: {"n":2000,"ts":"2027-01-01 00:00:00"}
CREATE TABLE t (n INT, ts TIMESTAMP(6)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT TIMESTAMPADD(MICROSECOND, n, ts) FROM t
--> [2027-01-01 00:00:00.002000]

-- in: {"n":0}
-- in: {"n":5}
CREATE TABLE t (n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT SUM(10 / n) FILTER (WHERE n <> 0 AND RAND() < 2) FROM t
--> [2]
