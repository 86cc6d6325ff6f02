CREATE TABLE orders (
  id BIGINT NOT NULL,
  buyer STRING,
  price DECIMAL(8, 2),
  qty INT,
  cur STRING,
  tags ARRAY<STRING>,
  attrs MAP<STRING, INT>,
  ship ROW<city STRING, eta TIMESTAMP(3)>,
  items ARRAY<ROW<sku STRING, n INT>>,
  ts TIMESTAMP(3),
  total AS price * qty,
  pt AS PROCTIME(),
  WATERMARK FOR ts AS ts - INTERVAL '5' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json');
CREATE TABLE rates (
  cur STRING PRIMARY KEY NOT ENFORCED,
  rate DOUBLE,
  ts TIMESTAMP(3),
  WATERMARK FOR ts AS ts
) WITH ('connector' = 'filesystem', 'path' = 'rates', 'format' = 'debezium-json');
