SELECT auction, COUNT(*) AS n, AVG(price) AS mean, COUNT(DISTINCT bidder) FILTER (WHERE price > 5) AS rich, LISTAGG(url, ';') AS urls, LAST_VALUE(url) AS latest
FROM bid GROUP BY auction HAVING COUNT(*) > 1;
--> select auction, n, mean, rich, urls, latest where (n > 1)
-->   aggregate COUNT(*), AVG(price), COUNT(DISTINCT bidder) FILTER IS TRUE((price > 5)), LISTAGG(url, ';'), LAST_VALUE(url) group by auction
-->     select auction, price, bidder, IS TRUE((price > 5)), url
-->       read bid (auction, bidder, price, url)

SELECT window_end, auction, SUM(price * 2) AS s FROM TABLE(HOP(TABLE bid, DESCRIPTOR(ts), INTERVAL '100' SECOND, INTERVAL '1' HOUR))
WHERE url <> '' GROUP BY window_start, window_end, auction;
--> select window_end, auction, s
-->   aggregate SUM((price * 2)) group by auction in HOP(ts, 3600000 ms, every 100000 ms)
-->     select auction, (price * 2), ts where (url <> '')
-->       read bid (auction, price, url, ts)

SELECT window_time, COUNT(*) AS n FROM CUMULATE(DATA => TABLE bid, TIMECOL => DESCRIPTOR(pt), SIZE => INTERVAL '1' DAY, STEP => INTERVAL '1' HOUR)
GROUP BY window_start, window_end, window_time;
--> select window_time, n
-->   aggregate COUNT(*) in CUMULATE(PROCTIME(), 86400000 ms, every 3600000 ms)
-->     select PROCTIME()
-->       read bid ()

SELECT bidder, COUNT(*) AS n FROM TABLE(SESSION(TABLE bid PARTITION BY bidder, DESCRIPTOR(ts), INTERVAL '1.5' SECOND)) GROUP BY bidder, window_start, window_end;
--> select bidder, n
-->   aggregate COUNT(*) group by bidder in SESSION(ts, 1500 ms)
-->     read bid (bidder, ts)

SELECT bidder, COUNT(*) AS n, SESSION_START(B.ts, INTERVAL '10' SECOND) AS s, SESSION_END(ts, INTERVAL '10' SECOND) AS e
FROM bid B WHERE price > 0 GROUP BY B.bidder, SESSION(B.ts, INTERVAL '10' SECOND);
--> select bidder, n, window_start, window_end
-->   aggregate COUNT(*) group by bidder in SESSION(ts, 10000 ms, as a group)
-->     select bidder, ts where (price > 0)
-->       read bid (bidder, price, ts)

SELECT MAX(price) AS m, TUMBLE_ROWTIME(ts, INTERVAL '10' SECOND) AS t FROM bid GROUP BY TUMBLE(ts, INTERVAL '10' SECOND);
--> select m, window_time
-->   aggregate MAX(price) in TUMBLE(ts, 10000 ms, as a group)
-->     read bid (price, ts)

SELECT TUMBLE_START(ts, INTERVAL '10' SECOND) FROM bid;
--> a window's bounds need that window, and no other, in GROUP BY

SELECT w.url, window_start FROM TABLE(TUMBLE((SELECT * FROM bid WHERE price > 1), DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '-5' SECOND)) AS w;
--> select url, window_start
-->   TUMBLE(ts, 60000 ms, offset -5000 ms)
-->     select url, ts where (price > 1)
-->       read bid (price, url, ts)

SELECT url, n FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC) AS n FROM bid) WHERE n <= 10 AND bidder > 0;
--> select url, n where (bidder > 0)
-->   numbered rows 1 to 10 partition by auction order by price DESC
-->     read bid (auction, bidder, price, url)

SELECT url FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY auction % 2 ORDER BY pt) AS n FROM bid) WHERE n = 1;
--> select url
-->   rows 1 to 1 partition by MOD(auction, 2) order by PROCTIME()
-->     select url, PROCTIME(), MOD(auction, 2)
-->       read bid (auction, url)

SELECT url FROM bid QUALIFY ROW_NUMBER() OVER (PARTITION BY auction ORDER BY ts DESC) = 1;
--> select url
-->   rows 1 to 1 partition by auction order by ts DESC
-->     read bid (auction, url, ts)

SELECT url FROM bid ORDER BY price DESC LIMIT 3;
--> select url
-->   rows 1 to 3 order by price DESC
-->     select url, price
-->       read bid (price, url)

SELECT SUM(price) OVER w AS s, AVG(price + 1) OVER w AS a, LAG(url, 2) OVER (ORDER BY ts) AS l
FROM bid WINDOW w AS (PARTITION BY bidder ORDER BY ts RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW);
--> select s, a, l
-->   aggregate LAG(url, 2) over order by ts range unbounded preceding
-->     select url, ts, s, a
-->       aggregate SUM(price), AVG((price + 1)) over partition by bidder order by ts range 60000 ms preceding
-->         select bidder, price, url, ts, (price + 1)
-->           read bid (bidder, price, url, ts)

SELECT name, price FROM auction A, bid B WHERE A.id = B.auction AND B.ts BETWEEN A.ts AND A.ts + INTERVAL '1' HOUR AND seller = 7;
--> select name, price
-->   inner join on ((CAST(left.id AS BIGINT) = right.auction) AND (right.ts >= left.ts) AND (right.ts <= (left.ts + 3600000 ms)))
-->     select name, ts, CAST(id AS BIGINT) where (seller = 7)
-->       read auction (id, seller, name, ts)
-->     read bid (auction, price, ts)

SELECT name, price FROM bid LEFT JOIN auction ON id = auction AND name <> '' WHERE price > 1;
--> select name, price
-->   left join on (CAST(right.id AS BIGINT) = left.auction)
-->     select auction, price where (price > 1)
-->       read bid (auction, price)
-->     select name, CAST(id AS BIGINT) where (name <> '')
-->       read auction (id, name)

SELECT name, price FROM bid B LEFT JOIN auction FOR SYSTEM_TIME AS OF B.ts AS A ON MOD(B.price, 10) = A.id WHERE seller > 0;
--> select name, price where (seller > 0)
-->   left join as of left.ts on (MOD(left.price, 10) = right.id)
-->     read bid (price, ts)
-->     read auction (id, seller, name, ts)

SELECT A.name, C.name FROM bid B JOIN auction FOR SYSTEM_TIME AS OF B.pt AS A ON B.price = A.id JOIN auction FOR SYSTEM_TIME AS OF B.pt AS C ON A.seller = C.id;
--> select name, name
-->   inner join as of left.pt on (left.seller = CAST(right.id AS BIGINT))
-->     select pt, seller, name
-->       inner join as of PROCTIME() on (left.price = right.id)
-->         select price, PROCTIME()
-->           read bid (price)
-->         read auction (id, seller, name, ts)
-->     read auction (id, seller, name, ts)

SELECT url FROM bid WHERE bidder IN (SELECT seller FROM auction);
--> select url
-->   inner join on (left.bidder = right.seller)
-->     read bid (bidder, url)
-->     aggregate group by seller
-->       read auction (seller)

SELECT url FROM bid WHERE price = (SELECT MAX(price) FROM bid);
--> select url
-->   inner join on (left.price = right.EXPR$0)
-->     read bid (price, url)
-->     aggregate MAX(price)
-->       read bid (price)

SELECT DISTINCT bidder FROM bid UNION SELECT seller FROM auction;
--> aggregate group by bidder
-->   union all
-->     aggregate group by bidder
-->       read bid (bidder)
-->     read auction (seller)
