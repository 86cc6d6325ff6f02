# Five tests failed at their first write to cold brokers

- **How it showed.** A whole run of the tests on another machine failed five cases of `TornIT`, each at its first publication, with "writing to TOPIC". The summary had no cause, and the logs were not kept.
- **What is known.** The class asks for four tests at a time, but JUnit's pool grows whenever a test waits for one of Kafka's futures. So 25 began within a quarter of a second, on brokers that had never seen a transaction. The five were among the last seven to begin.
  A leader tries a failed publication again, and these tests don't.
- **The likeliest cause, which is not shown.** Those tests open some 150 connections. A broker queues 50, and a client gives a connection up after about 10 s.
- **What did not bring it back.** Running the five after the tests that move coordinators and kill a broker, six times, and stopping both brokers for 15 s in the burst.
- **The first change, since undone.** Four tests run at a time, after one transaction has gone through. The brokers queue 1,024 connections, and these sinks wait as long for one as for an answer. No assertion changed. `scripts/test` now prints the causes of a failed job's errors.
- **The cause in the product.** A model that read the code found that `BrokerClient.ask` gave up at any failed connection once a second had passed, whatever `request.timeout.ms` was. The second was meant for a broker that has gone, whose successor should not wait.
- **The fix.** It connects again until its time limit, unless the cluster no longer lists the broker. `BrokerRoster` asks that once a second, from the second second on. Waiting the whole limit for every broker would have added 15 s to each step of a rolling restart. `TornIT` is as it was before the first change.
- **Test.** `BrokerClientTest.aBrokerThatDropsABurstOfConnectionsIsWaitedFor` failed after 1.1 s without the fix. `aBrokerThatHasLeftTheClusterIsNotWaitedFor` waited out its limit. The failure of `TornIT` itself was never seen again, so it is not shown that this was its cause.
- **Cost.** If no broker answers, a request fails after 15 s, and not after one. A request that waits over a second for its connection opens one more.
