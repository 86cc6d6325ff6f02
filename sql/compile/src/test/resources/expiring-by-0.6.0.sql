SET 'table.exec.state.ttl' = '16 s';
CREATE TABLE t (k INT, n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
CREATE VIEW d AS SELECT DISTINCT k, n FROM t;
SELECT a.k, c.n FROM d a JOIN d b ON a.n = b.k JOIN d c ON b.n = c.k;
