CREATE TABLE o WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json') AS SELECT id, total, tags, attrs, ship, items, ts FROM orders;
--> {"id":1,"total":21.00,"tags":["a",null],"attrs":{"x":1},"ship":{"city":"Oslo","eta":"2027-01-02 00:00:00"},"items":[{"sku":"s","n":1},{"sku":"t","n":2}],"ts":"2027-01-01 00:00:01"}
--> {"id":2,"total":9.99,"tags":[],"attrs":null,"ship":{"city":null,"eta":null},"items":null,"ts":"2027-01-01 00:00:04.25"}
--> {"id":3,"total":null,"tags":["b"],"attrs":null,"ship":null,"items":null,"ts":"2027-01-01 00:00:12"}
--> {"id":4,"total":null,"tags":null,"attrs":null,"ship":null,"items":null,"ts":"2027-01-01 00:00:31"}

CREATE TABLE o (cur STRING, rate DOUBLE) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'debezium-json');
INSERT INTO o SELECT cur, rate FROM rates;
--> {"before":null,"after":{"cur":"EUR","rate":1.0},"op":"c"}
--> {"before":null,"after":{"cur":"USD","rate":0.9},"op":"c"}
--> {"before":{"cur":"EUR","rate":1.0},"after":null,"op":"d"}
--> {"before":null,"after":{"cur":"EUR","rate":1.5},"op":"c"}

CREATE TABLE o (a INT, b STRING, c DOUBLE) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'csv');
EXECUTE STATEMENT SET BEGIN
  INSERT INTO o (b, a) SELECT buyer || ',', qty FROM orders WHERE id = 1;
  INSERT INTO o (c) SELECT price FROM orders WHERE id = 2;
END;
--> 2,"ann,",
--> ,,3.33

CREATE TABLE t (a INT, b STRING, c BOOLEAN, d DATE, e TIME, f TIMESTAMP_LTZ(3), g BYTES)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.field-delimiter' = ';', 'csv.null-literal' = 'n/a');
CREATE TABLE o WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json', 'json.timestamp-format.standard' = 'ISO-8601')
  LIKE t (EXCLUDING OPTIONS);
INSERT INTO o SELECT * FROM t;
-- in: 1;"x;y";true;2027-01-02;03:04:05;2027-01-02 03:04:05.5Z;AQI=
-- in: n/a;;n/a;n/a;n/a;n/a;n/a
--> {"a":1,"b":"x;y","c":true,"d":"2027-01-02","e":"03:04:05","f":"2027-01-02T03:04:05.5Z","g":"AQI="}
--> {"a":null,"b":"","c":null,"d":null,"e":null,"f":null,"g":null}

CREATE TABLE t (line STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'raw');
SELECT SPLIT_INDEX(line, ' ', 1) FROM t;
-- in: GET /é 200
--> [/é]

CREATE TABLE g (n INT, s STRING, d DECIMAL(4, 1), r ROW<a TINYINT>, l ARRAY<BOOLEAN>, m MAP<INT, INT>, ts TIMESTAMP(3)) WITH ('connector' = 'datagen',
  'fields.n.kind' = 'sequence', 'fields.n.start' = '5', 'fields.n.end' = '6', 'fields.s.length' = '4', 'fields.r.a.min' = '1', 'fields.r.a.max' = '3');
CREATE TABLE t LIKE g;
SELECT * FROM t;
-- in: {"row":1}
--> [6, b8c3, 130.4, (2), [TRUE, FALSE, FALSE], {-420467303=1554272872, -238519941=30207799, 835663357=1774353466}, 2000-01-01 00:00:00.000]

CREATE TABLE t (a INT NOT NULL) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT * FROM t;
-- in: {}
--> fails: t.a is NULL, but is declared NOT NULL

CREATE TABLE o (qty INT NOT NULL) WITH ('connector' = 'print');
INSERT INTO o SELECT qty FROM orders;
--> fails: o.qty is NOT NULL, but was given NULL; SET 'table.exec.sink.not-null-enforcer' = 'DROP' leaves such rows out

SET 'table.exec.sink.not-null-enforcer' = 'drop';
CREATE TABLE o (qty INT NOT NULL) WITH ('connector' = 'print', 'print-identifier' = 'q');
INSERT INTO o SELECT qty FROM orders;
--> q> +I[2]
--> q> +I[3]
--> q> +I[0]

CREATE TABLE t (a INT, s STRING, r ROW<b BOOLEAN, l ARRAY<STRING>>) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT * FROM t;
-- in: {"a":1.9,"s":{"x": [1, "é\n"]},"r":{"b":"False","l":[1.50,true,null]}}
-- in: {"data":{"a":2,"s":"inside"}}
--> [1, {"x":[1,"é\n"]}, (FALSE, [1.50, true, NULL])]
--> [null, null, null]

CREATE TABLE t (a INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT * FROM t;
-- in: {"a":"one"}
--> fails: field a: expected a whole number, but found "one"

CREATE TABLE t (a INT, ts TIMESTAMP(3), d DECIMAL(3, 1), m MAP<STRING, INT>)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json', 'json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"a":"one","ts":"2027-01-01 00:00:00","d":"x","m":{"k":"v"}}
-- in: {"a":2,"ts":"noon","d":1e999999999}
-- in: {"a":
--> [2, null, null, null]
--> [null, 2027-01-01 00:00:00.000, null, {k=NULL}]

CREATE TABLE t (a INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json',
  'debezium-json.schema-include' = 'true', 'debezium-json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"schema":{},"payload":{"after":{"a":1},"op":"c"}}
-- in: {"schema":{},"payload":{"op":"t"}}
--> [1]

CREATE TABLE t (a INT, b STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: x,b
-- in: 1
-- in: 2,x,y
--> [1, null]
--> [null, b]

CREATE TABLE t (a INT, b STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
CREATE TABLE o LIKE t;
INSERT INTO o /*+ OPTIONS('format' = 'csv', 'csv.field-delimiter' = '|') */ SELECT x.* FROM t /*+ OPTIONS('format' = 'csv') */ AS x;
-- in: 1,b
--> 1|b

CREATE TABLE t (k INT, p DECIMAL(5, 2), ts TIMESTAMP(3)) WITH ('connector' = 'url', 'url' = 'own://t');
CREATE TABLE o (k INT PRIMARY KEY NOT ENFORCED, p DECIMAL(9, 2), ts TIMESTAMP(3)) WITH ('connector' = 'url', 'url' = 'own://o');
INSERT INTO o SELECT k, SUM(p), MAX(ts) FROM t GROUP BY k;
-- in: {"k":1,"p":1.5,"ts":"2027-01-31T03:00:00"}
--> {"k":1,"p":1.50,"ts":"2027-01-31T03:00:00"}

CREATE TABLE t (price DECIMAL(10, 2), rate DECIMAL(5, 2), d DATE, slot TIME(3), placed TIMESTAMP(6), paid TIMESTAMP(3), sent TIMESTAMP_LTZ(3))
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json',
  'debezium-json.decimal.handling.mode' = 'precise', 'debezium-json.time.precision.mode' = 'adaptive_time_microseconds');
SELECT * FROM t;
-- in: {"after":{"price":"z8c=","rate":{"scale":1,"value":"Dw=="},"d":20849,"slot":1002000,"placed":1801364400000002,"paid":1801364400003,"sent":"2027-01-31T03:00:00Z"},"op":"c"}
-- in: {"after":{"price":"1234"},"op":"c"}
--> [-123.45, 1.50, 2027-01-31, 00:00:01.002, 2027-01-31 03:00:00.000002, 2027-01-31 03:00:00.003, 2027-01-31 03:00:00.000]
--> [-26588.24, null, null, null, null, null, null]

CREATE TABLE t (p DECIMAL(9, 0), b BOOLEAN)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json', 'debezium-json.decimal.handling.mode' = 'precise');
SELECT * FROM t;
-- in: {"after":{"p":1250,"b":1},"op":"c"}
-- in: {"after":{"p":"KA==","b":0},"op":"c"}
--> [1250, TRUE]
--> [40, FALSE]

CREATE TABLE t (p DECIMAL(9, 4), ts TIMESTAMP(6), d DATE, l ARRAY<TIME(3)>, z TIMESTAMP_LTZ(3))
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json', 'debezium-json.schema-include' = 'true',
  'debezium-json.decimal.handling.mode' = 'precise', 'debezium-json.time.precision.mode' = 'adaptive');
SELECT * FROM t;
-- in: {"schema":{"fields":[{"field":"after","fields":[{"field":"p","type":"bytes","parameters":{"scale":"2"}},{"field":"ts","name":"io.debezium.time.Timestamp"},{"field":"d","name":"io.debezium.time.Date"},{"field":"l","items":{"name":"io.debezium.time.NanoTime"}}]}]},"payload":{"after":{"p":"BOI=","ts":1801364400003,"d":20849,"l":[1002000000],"z":"2027-01-31T03:00:00Z"},"op":"c"}}
--> [12.5000, 2027-01-31 03:00:00.003000, 2027-01-31, [00:00:01.002], 2027-01-31 03:00:00.000]

CREATE TABLE t (p DECIMAL(9, 4), ts TIMESTAMP(6), d DATE, l ARRAY<TIME(3)>, z TIMESTAMP_LTZ(3))
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json', 'debezium-json.decimal.handling.mode' = 'double', 'debezium-json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"schema":{"fields":[{"field":"after","fields":[{"field":"p","type":"bytes","parameters":{"scale":"2"}},{"field":"ts","name":"io.debezium.time.Timestamp"},{"field":"d","name":"io.debezium.time.Date"},{"field":"l","items":{"name":"io.debezium.time.NanoTime"}}]}]},"payload":{"after":{"p":"BOI=","ts":1801364400003,"d":20849,"l":[1002000000],"z":"2027-01-31T03:00:00Z"},"op":"c"}}
--> [12.5000, 2027-01-31 03:00:00.003000, 2027-01-31, [00:00:01.002], 2027-01-31 03:00:00.000]

CREATE TABLE t (p DECIMAL(9, 2))
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT * FROM t;
-- in: {"after":{"p":1234},"op":"c"}
-- in: {"after":{"p":"1.25"},"op":"c"}
--> [1.25]
--> [1234.00]

CREATE TABLE t (p DECIMAL(9, 2))
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json', 'debezium-json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"after":{"p":"1234"},"op":"c"}
--> fails: the decimal '1234' may be in Base64; give the table Debezium's 'debezium-json.decimal.handling.mode', which by default is 'precise'

CREATE TABLE t (d DATE)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json', 'debezium-json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"after":{"d":20849},"op":"c"}
--> fails: a DATE is written as 20849; give the table Debezium's 'debezium-json.time.precision.mode', which by default is 'adaptive_time_microseconds'

CREATE TABLE t (a INT)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json', 'debezium-json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"after":{"a":1},"op":"u"}
--> fails: Debezium's record lacks its before; on PostgreSQL, give the table REPLICA IDENTITY FULL

CREATE TABLE t (a INT, ts TIMESTAMP_LTZ(3) METADATA FROM 'source.timestamp')
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT * FROM t;
--> line 2, column 24: ts differs between a row and the change that takes it back, so it can be used only if t has a PRIMARY KEY

CREATE TABLE t (a BOOLEAN, b BOOLEAN, c BOOLEAN)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT * FROM t;
-- in: 1,t,0,
--> [TRUE, TRUE, FALSE]

CREATE TABLE t (b BOOLEAN)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT * FROM t;
-- in: maybe
--> fails: 'maybe' is neither true nor false

CREATE TABLE t (b BOOLEAN)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT * FROM t;
-- in: {"b":"maybe"}
--> fails: field b: expected true or false, but found "maybe"

CREATE TABLE t (a INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT * FROM t;
-- in: ""
--> [null]

-- Flink keeps the digits that the column lacks, and so gives [2].
CREATE TABLE t (ts TIMESTAMP(3)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT COUNT(DISTINCT ts) FROM t;
-- in: 2027-01-01 00:00:00.1234
-- in: 2027-01-01 00:00:00.1235
--> [1]

CREATE TABLE t (ts TIMESTAMP(3)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT COUNT(DISTINCT ts) FROM t;
-- plan version 1
-- in: 2027-01-01 00:00:00.1234
-- in: 2027-01-01 00:00:00.1235
--> [2]

CREATE TABLE t (ts TIMESTAMP(3) PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: 2027-01-01 00:00:00.123000
-- in: 2027-01-01 00:00:00.1235
--> fails: t.ts has more digits of a second than its type, and is in the primary key; declare it with more

CREATE TABLE t (a INT, p DECIMAL(5, 2), d DATE, ts TIMESTAMP(0)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: 1.0, 2.5, 2027-01-31,2027-01-31T01:02:03
-- in: 1.5,1.2.3,2027-13-01,0000-00-00 00:00:00
--> [1, 2.50, 2027-01-31, 2027-01-31 01:02:03]
--> [null, null, null, null]

CREATE TABLE t (a INT, b STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: 1;x
--> fails: the row has another separator than its table; give that 'csv.field-delimiter' = ';'

CREATE TABLE t (d DATE) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: 31.01.2027
--> fails: '31.01.2027' is a date or a time in another form than its column's type has; declare the column as STRING, and convert it in the query

CREATE TABLE t (ts TIMESTAMP(3)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json', 'json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"ts":1801364400000}
--> fails: '1801364400000' is a date or a time in another form than its column's type has; declare the column as STRING, and convert it in the query

CREATE TABLE t (a INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: "1,200"
--> fails: '1,200' is a number in another form than its column's type has; declare the column as STRING, and convert it in the query

CREATE TABLE t (p DECIMAL(5, 2)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json', 'json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"p":"12,50"}
--> fails: '12,50' is a number in another form than its column's type has; declare the column as STRING, and convert it in the query

CREATE TABLE t (ts TIMESTAMP(3)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: 99/99/9999
-- in: 2027-01-31 03:00:00 PST
--> fails: '2027-01-31 03:00:00 PST' is a date or a time in another form than its column's type has; declare the column as STRING, and convert it in the query

CREATE TABLE t (s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
CREATE TABLE o (s STRING) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'raw');
INSERT INTO o SELECT s FROM t;
-- in: {"s":"a\ud83d"}
--> fails: a raw value has half a surrogate pair, which UTF-8 can't hold

CREATE TABLE t (s STRING, n STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT s = 'a?' FROM t WHERE n = '[1]';
-- in: {"s":"a\ud83d","n":[1]}
--> [FALSE]

CREATE TABLE t (a DOUBLE, d DATE, s STRING, n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: 2027 sales
-- in: "Sales, 2027"
-- in: sep=,
-- in: ```
-- in: -1e3
-- in: NaN
-- in: x,"2027-01-31"
-- in: x,y,kept
--> [-1000.0, null, null, null]
--> [NaN, null, null, null]
--> [null, 2027-01-31, null, null]
--> [null, null, kept, null]

CREATE TABLE t (p DECIMAL(5, 2)) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: １２．５０
--> fails: '１２．５０' is a number in another form than its column's type has; declare the column as STRING, and convert it in the query

CREATE TABLE t (a INT, x DOUBLE, l ARRAY<INT>) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json', 'json.ignore-parse-errors' = 'true');
SELECT * FROM t;
-- in: {"a":1,"x":NaN,"l":[NaN]}
-- in: {"a":2,"x":-Infinity}
-- in: {"a":3,"l":[1,], }
-- in: {"a":4,,}
-- in: {"a":5,
--> [1, NaN, [NULL]]
--> [2, -Infinity, null]
--> [3, null, [1]]

-- A NULL is written as an empty cell. Flink reads that as FALSE.
CREATE TABLE t (id INT, b BOOLEAN) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT * FROM t;
-- in: 1,
-- in: 2,""
-- in: 3,false
--> [1, null]
--> [2, null]
--> [3, FALSE]

CREATE TABLE t (a STRING, b STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
SELECT * FROM t;
-- plan version 1
-- in: C,D
-- in: A,B
-- in: B,C
--> [A, B]
--> [B, C]
--> [C, D]

-- in: {"id":1234567890123456789.0}
-- in: {"id":1.234567890123456791e18}
-- in: {"id":-2.9}
-- in: {"id":1e-999999999}
CREATE TABLE t (id BIGINT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
SELECT id FROM t
--> [-2]
--> [0]
--> [1234567890123456789]
--> [1234567890123456791]
