-- revenue.sql with a bug: an order whose discount is NULL adds nothing to the amount.
CREATE TABLE orders (
  id BIGINT,
  shop STRING,
  price DECIMAL(8, 2),
  discount DECIMAL(8, 2),
  placed TIMESTAMP(3),
  WATERMARK FOR placed AS placed - INTERVAL '1' MINUTE
) WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json');

CREATE TABLE revenue (
  shop STRING,
  starts TIMESTAMP(3),
  orders BIGINT,
  amount DECIMAL(12, 2)
) WITH ('connector' = 'filesystem', 'path' = 'target/revenue', 'format' = 'json');

INSERT INTO revenue
SELECT shop, window_start, COUNT(*) AS orders, SUM(price - discount) AS amount
FROM TUMBLE(TABLE orders, DESCRIPTOR(placed), INTERVAL '1' HOUR)
GROUP BY shop, window_start, window_end;
