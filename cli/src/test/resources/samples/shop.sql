-- Has groups, windows, ranks, an OVER and three kinds of join, on inputs of JSON, CSV and Avro.
CREATE TABLE orders (id BIGINT, shop INT, item STRING, price DECIMAL(8, 2), ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json', 'source.monitor-interval' = '1 s');
CREATE TABLE payments (id BIGINT, cents INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector' = 'filesystem', 'path' = 'payments', 'format' = 'csv', 'source.monitor-interval' = '1 s');
CREATE TABLE rates (shop INT, rate INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
  WITH ('connector' = 'filesystem', 'path' = 'rates', 'format' = 'avro');
CREATE TABLE results (kind STRING, id BIGINT, amount DECIMAL(20, 2))
  WITH ('connector' = 'filesystem', 'path' = 'results', 'format' = 'debezium-json');

-- A source needs thousands of lines before it packs them, but the other operators need few.
CREATE VIEW few AS SELECT * FROM orders WHERE MOD(id, 25) = 0;
CREATE VIEW paid AS SELECT * FROM payments WHERE MOD(id, 50) = 0;
CREATE VIEW latest AS SELECT shop, rate, ts
  FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY shop ORDER BY ts DESC) AS n FROM rates WHERE MOD(rate, 100) = 0) WHERE n = 1;

INSERT INTO results SELECT 'group', COUNT(DISTINCT item), MAX(price) FROM few GROUP BY shop;
INSERT INTO results SELECT 'hop', shop, SUM(price)
  FROM HOP(TABLE few, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '10' MINUTE) GROUP BY shop, window_start, window_end;
INSERT INTO results SELECT 'session', COUNT(*), SUM(price)
  FROM SESSION(TABLE few PARTITION BY item, DESCRIPTOR(ts), INTERVAL '2' MINUTE) GROUP BY item, window_start, window_end;
INSERT INTO results SELECT 'top', id, price
  FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY shop ORDER BY price DESC) AS n FROM few) WHERE n <= 3;
INSERT INTO results SELECT 'first', id, price
  FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY item ORDER BY ts) AS n FROM few) WHERE n = 1;
INSERT INTO results SELECT 'over', id, SUM(price) OVER (PARTITION BY shop ORDER BY ts ROWS 3 PRECEDING) FROM few;
INSERT INTO results SELECT 'join', o.id, p.cents FROM few o LEFT JOIN paid p ON o.id = p.id;
INSERT INTO results SELECT 'interval', o.id, p.cents
  FROM few o LEFT JOIN paid p ON o.id = p.id AND p.ts BETWEEN o.ts AND o.ts + INTERVAL '5' MINUTE;
INSERT INTO results SELECT 'temporal', o.id, r.rate FROM few o JOIN latest FOR SYSTEM_TIME AS OF o.ts AS r ON o.shop = r.shop;
