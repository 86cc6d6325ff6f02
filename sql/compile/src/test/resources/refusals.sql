SELECT nope FROM orders;
--> line 2, column 8: Column 'nope' not found in any table

SELECT id FROM nowhere;
--> line 2, column 16: Object 'nowhere' not found

SELECT id, FROM orders;
--> line 2, column 12: did not expect FROM here; if it is a name, put it in backticks

SELECT o.value FROM orders o;
--> line 2, column 10: did not expect value here; if it is a name, put it in backticks

SELECT 'open FROM orders;
--> line 2, column 8: did not expect ' here

SELECT id /* open
--> line 2, column 10: the text from here on can't be read; a comment or a quote may not be closed

SELECT NO_SUCH(id) FROM orders;
--> line 2, column 8: No match found for function signature NO_SUCH(<NUMERIC>)

SELECT SPLIT_INDEX(id, 1) FROM orders;
--> line 2, column 8: SPLIT_INDEX does not take (BIGINT, INT); there is SPLIT_INDEX(STRING, INT, INT) and SPLIT_INDEX(STRING, STRING, INT)

SELECT CAST(id AS MULTISET<INT>) FROM orders;
--> line 2, column 19: the type MULTISET is not supported

SELECT CAST(ts AS TIMESTAMP(9)) FROM orders;
--> line 2, column 19: TIMESTAMP(9), which is finer than a microsecond, is not supported

SELECT CAST(ts AS BIGINT) FROM orders;
--> line 2, column 8: a cast from TIMESTAMP(3) to BIGINT is not supported

SELECT * FROM orders MATCH_RECOGNIZE (PATTERN (A) DEFINE A AS TRUE);
--> line 2, column 22: MATCH_RECOGNIZE is not supported

SELECT id FROM orders ORDER BY id;
--> line 2, column 1: ORDER BY needs a LIMIT, unless it begins with the event time of rows that only append

SELECT /*+ STATE_TTL('orders' = '1d') */ id FROM orders;
--> line 2, column 8: the hint STATE_TTL is not supported

SELECT id FROM orders /*+ OPTIONS('pth' = 'x') */;
--> line 1, column 1: the option 'pth' is not supported

SELECT id FROM orders TABLESAMPLE BERNOULLI(10);
--> line 2, column 1: SAMPLE is not supported

SELECT * FROM TABLE(HOP(TABLE orders, DESCRIPTOR(ts), INTERVAL '3' SECOND, INTERVAL '10' SECOND));
--> line 2, column 21: the SIZE of HOP must be a multiple of its SLIDE

SELECT * FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(id), INTERVAL '3' SECOND));
--> line 2, column 53: a window needs a time column, not one of type BIGINT

SELECT * FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' MONTH));
--> line 2, column 58: a window needs a constant interval of days or less, such as INTERVAL '5' MINUTE

SET 'table.exec.legacy-cast-behaviour' = 'ENABLED';
--> line 2, column 5: the option 'table.exec.legacy-cast-behaviour' is not supported

SET 'execution.runtime-mode' = 'batch';
--> line 2, column 5: the option 'execution.runtime-mode' can't be 'batch'; it supports streaming

SET 'table.local-time-zone' = 'Mars';
--> line 2, column 5: the option 'table.local-time-zone' must name a zone such as 'Europe/Paris', not 'Mars'

CREATE CATALOG c WITH ('type' = 'hive');
--> line 2, column 8: CREATE CATALOG is not supported

DELETE FROM orders;
--> line 2, column 1: a statement that starts with DELETE is not supported

CREATE TABLE orders (a INT);
--> line 2, column 1: there already is a table or view called orders

CREATE TABLE t (a INT, a INT);
--> line 2, column 24: two columns are called a

CREATE TABLE t (a INT, b AS c + 1);
--> line 2, column 29: Column 'c' not found in any table

CREATE TABLE t (a BIGINT, WATERMARK FOR a AS a);
--> line 2, column 41: a WATERMARK needs a column of type TIMESTAMP(3) or TIMESTAMP_LTZ(3), and a is BIGINT

CREATE TABLE t (a TIMESTAMP(3), b TIMESTAMP(3), WATERMARK FOR a AS b);
--> line 2, column 68: a WATERMARK other than a less a constant INTERVAL is not supported

CREATE TABLE t (a INT) WITH ('write.upsert.enabled' = 'true', 'connector' = 'iceberg');
INSERT INTO t VALUES (1);
--> line 2, column 30: the option 'write.upsert.enabled' needs the table's key; declare it with PRIMARY KEY (…) NOT ENFORCED

CREATE TABLE t (a INT) WITH ('connector' = 'hbase');
SELECT * FROM t;
--> line 2, column 30: the option 'connector' can't be 'hbase'; it supports filesystem, kafka, upsert-kafka, jdbc, postgres-cdc, iceberg, url, datagen, print, blackhole

CREATE TABLE t (a INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'orc');
SELECT * FROM t;
--> line 2, column 72: the option 'format' can't be 'orc'; it supports json, debezium-json, csv, avro, avro-confluent, raw

CREATE TABLE t (a INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json',
  'json.ignore-parse-error' = 'true');
SELECT * FROM t;
--> line 3, column 3: the option 'json.ignore-parse-error' is not supported

CREATE TABLE t (a INT, n BIGINT METADATA FROM 'colour') WITH ('connector' = 'kafka', 'topic' = 't', 'format' = 'json',
  'properties.bootstrap.servers' = 'localhost:1', 'scan.startup.mode' = 'earliest-offset');
SELECT * FROM t;
--> line 2, column 24: reading the metadata 'colour' of this table is not supported

CREATE TABLE o (cur STRING) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
INSERT INTO o SELECT cur FROM rates;
--> line 3, column 1: o takes only inserts, but the query updates its rows (in rates-latest); use the format debezium-json or the connector upsert-kafka

CREATE TABLE o (id INT) WITH ('connector' = 'print');
INSERT INTO o SELECT id FROM orders;
--> line 3, column 1: o.id has the type INT, but the query gives BIGINT; add a CAST

CREATE TABLE o (id STRING) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'debezium-json');
INSERT INTO o SELECT UUID() FROM rates;
--> line 3, column 22: UUID can't be applied to updating rows, since it would give a retraction another value than the row that it retracts

CREATE FUNCTION f AS 'com.example.Missing';
--> line 2, column 1: can't find the class com.example.Missing; name its jar with USING JAR or ADD JAR

SELECT DATE_FORMAT(ts, 'é bad') FROM orders;
--> line 2, column 8: Unknown pattern letter: b

SELECT FLOOR(ts TO DOW) FROM orders;
--> line 2, column 8: FLOOR to DOW is not supported

SELECT CEIL(ts TO MICROSECOND) FROM orders;
--> line 2, column 8: CEIL to MICROSECOND is not supported

CREATE TABLE o (id BIGINT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://db/shop', 'table-name' = 'o', 'password' = 'plain');
INSERT INTO o SELECT id FROM orders;
--> line 2, column 113: the option 'password' must be ${secret:NAME}, which names one that the nodes hold

CREATE TABLE o (id BIGINT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://db/shop?password=plain', 'table-name' = 'o');
INSERT INTO o SELECT id FROM orders;
--> line 2, column 56: the option 'url' must give its password as ${secret:NAME}

CREATE TABLE o (id BIGINT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:mysql://db/shop', 'table-name' = 'o');
INSERT INTO o SELECT id FROM orders;
--> line 2, column 56: the option 'url' must be such as jdbc:postgresql://HOST:PORT/DATABASE

CREATE TABLE t (id BIGINT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://db/shop', 'table-name' = 't');
SELECT * FROM t;
--> line 2, column 34: the option 'connector' is 'jdbc', so t can't be scanned; look it up FOR SYSTEM_TIME AS OF a PROCTIME(), or use 'postgres-cdc'

SELECT SUM(qty) OVER (ORDER BY ts RANGE INTERVAL '1' MONTH PRECEDING) FROM orders;
--> line 2, column 8: a RANGE can't be in months or years, whose lengths vary; give it in days

SET 'table.local-time-zone' = 'Europe/Paris';
CREATE TABLE t (id BIGINT, ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT o.id FROM orders o JOIN t ON t.id = o.id AND t.ts BETWEEN o.ts AND o.ts + INTERVAL '1' HOUR;
--> line 4, column 37: a join by event time needs one type of time on both sides, but ts is a TIMESTAMP(3) and ts is a TIMESTAMP_LTZ(3); put one table's WATERMARK on a computed column that casts its time

SET 'table.local-time-zone' = 'Europe/Paris';
CREATE TABLE t (id BIGINT PRIMARY KEY NOT ENFORCED, ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT o.id FROM orders o JOIN t FOR SYSTEM_TIME AS OF o.ts ON t.id = o.id;
--> line 4, column 64: a join by event time needs one type of time on both sides, but ts is a TIMESTAMP(3) and ts is a TIMESTAMP_LTZ(3); put one table's WATERMARK on a computed column that casts its time

CREATE TABLE t (id BIGINT PRIMARY KEY NOT ENFORCED, active BOOLEAN, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
CREATE VIEW v AS SELECT * FROM t WHERE active;
SELECT o.id FROM orders o JOIN v FOR SYSTEM_TIME AS OF o.ts ON v.id = o.id;
--> line 4, column 64: a filter on a versioned table, other than in the join's ON, is not supported

SELECT ‘a’;
--> line 2, column 8: the character U+2018 (LEFT SINGLE QUOTATION MARK) can stand only in text or a comment

WITH q AS (SELECT * FROM orders) SELECT * FROM q /*+ OPTIONS('path' = 'other') */;
--> line 2, column 48: the hint OPTIONS on the query q is not supported

SELECT qty FROM orders GROUP BY qty HAVING ROW_NUMBER() OVER (ORDER BY qty) IN (SELECT id FROM orders);
--> line 2, column 44: Window expressions are not permitted in the HAVING clause; use the QUALIFY clause instead

SELECT qty FROM orders GROUP BY qty HAVING (SELECT id FROM orders QUALIFY ROW_NUMBER() OVER (ORDER BY id) = 1);
--> line 2, column 44: HAVING clause must be a condition

SELECT qty FROM orders GROUP BY qty HAVING id IN (SELECT id FROM orders QUALIFY ROW_NUMBER() OVER (ORDER BY id) = 1);
--> line 2, column 44: Expression 'id' is not being grouped

CREATE TABLE t (k INT PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'upsert-kafka', 'topic' = 't', 'properties.bootstrap.servers' = 'broker.invalid:1',
  'key.format' = 'avro-confluent', 'key.avro-confluent.url' = 'http://registry.invalid', 'value.format' = 'json');
SELECT * FROM t;
--> line 3, column 3: the option 'key.format' can be avro-confluent only if the values are too, with the same registry and user

CREATE TABLE t (n INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT * FROM (SELECT n AS k FROM t) a JOIN (SELECT s AS k FROM t) b USING (k)
--> line 3, column 40: k is text on one side of the join and a number on the other; cast one, or compare them with ON
