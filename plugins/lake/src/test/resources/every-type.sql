CREATE TABLE given (
  id BIGINT, small INT, flag BOOLEAN, ratio DOUBLE, price DECIMAL(7, 2), total DECIMAL(30, 4), name STRING, raw_bytes BYTES,
  seen TIMESTAMP(6), sent TIMESTAMP_LTZ(3), tags ARRAY<STRING>, counts MAP<STRING, INT>,
  legs ARRAY<ROW<depot STRING, stops ARRAY<INT>>>, `day` DATE, region STRING
) WITH ('connector' = 'filesystem', 'path' = 'given', 'format' = 'json');
