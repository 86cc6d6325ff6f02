CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, n INT, p STRING) PARTITIONED BY (p)
  WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
SELECT n FROM t
