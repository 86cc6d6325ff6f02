# What the cases with hourly totals share. Source it after common.sh.
start_postgres fsync=off; up 1 --memory 128m; mkdir in; must "CREATE TABLE totals (shop text PRIMARY KEY, net int, tax int)"
# script SUMS [HINT] [ANOTHER_INSERT]
script() {
  echo "CREATE TABLE orders (shop STRING, net INT, tax INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) $(folder in json "$FOLLOW");
    CREATE TABLE totals (shop STRING PRIMARY KEY NOT ENFORCED, net INT, tax INT) $(jdbc totals); CREATE TABLE refunds (n BIGINT) $(folder out json);
    EXECUTE STATEMENT SET BEGIN
    INSERT INTO totals SELECT shop, net, tax FROM (SELECT $2 shop, $1 FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' HOUR)) WHERE shop <> 'tick' GROUP BY shop, window_start, window_end);
    $3 END;"
}
SUMS='SUM(net) AS net, SUM(tax) AS tax'
order() { echo "{\"shop\":\"$1\",\"net\":100,\"tax\":20,\"ts\":\"2027-01-04 $2:00\"}" >>in/a; }
has_read() { [ "$(field sourceRecords)" = "$1" ]; }
# two_orders: runs v1.sql until it has published york|200|40. Epoch $next starts between the two orders.
two_orders() {
  order york 10:10; run submit v1.sql --name p --epoch 1s --parallelism 1
  within 60 has_read 1 || broken "nothing was read"; next=$(next_epoch)
  order york 10:20; order tick 11:30; await 'TABLE totals' 'york|200|40'
}
