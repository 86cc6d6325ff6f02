CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, shop STRING, amount INT)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT shop, SUM(amount) FROM t GROUP BY shop;
