# What the fixes after 0.5.0 cost

Release 0.5.0 (d0fe2a92) was timed against two commits with [the fixes](fixes-after-0.5.0.md): 4e11834c, and 7d98f0b4, which is 56 commits later. Of 59ddfcdf, which has the last of them, only the join was timed. Nothing was profiled or tuned, so no cost is traced to a fix.

- **Nexmark in SQL takes about 22% more CPU time,** by the geometric mean. Nine queries were slower in every run than in any of 0.5.0's.
- **Five pipelines' throughput is within the noise.** Their medians are 3 to 7% lower.
- **The join may be slower.** On a quiet host its median was 3% higher at 4e11834c and 16% lower at 59ddfcdf, both within 0.5.0's range.
- **Peak memory is 11% higher for topn, and 19% for the join.**

## Method

Each measurement had a fresh virtual machine with 32 AMD EPYC cores and 128 GiB, on a shared host. The commits took turns for three rounds, 0.5.0 first, with no round to warm up. Flink was not run.

The six pipelines ran at once. Each had five cores, of which the engine had two, and ran as `bench/suite/run --only NAME --rounds 1 --scale SCALE --work /dev/shm/w -- ''`.
The scales were 0.8 for parcel-eta and order-ledger, 0.56 for visits, 0.66 for enrich, 0.38 for topn and 0.45 for the join. Every run that finished had the right output and no gaps.

In the second measurement, Nexmark ran beside them, as `sql/oracle/run time reprise CHECKOUT 2000000 REGEX`. One spare core ran q0 to q10, and the other q11 to q22, through copies of that script which skip its build and have a folder each.
The events were made beforehand. These runs discard their rows, so no answer was checked. A query's time includes submitting and starting it, and the cheapest take only two or three seconds, so a cost for each start can't be told from one for each event.

The host was short of cores, above all in the second measurement, which there was no time to repeat. These are the seconds for which the machine's cores waited for the host's, by round.

| Measurement | 0.5.0 | With the fixes |
|---|---|---|
| 4e11834c | 188; under 5; under 5 | 68; under 5; under 5 |
| 7d98f0b4 | 403; 315; 1 | 172; 34; 786 |

So the first two rounds favour 7d98f0b4, and the third greatly favours 0.5.0.

## The pipelines at 4e11834c

Figures are events for each CPU-second, by round, so more is better.

| Pipeline | 0.5.0 | Median | With the fixes | Median | Ratio of medians |
|---|---|---|---|---|---|
| parcel-eta | 444,792; 556,703; 534,279 | 534,279 | 521,067; 528,216; 568,510 | 528,216 | 0.99 |
| order-ledger | 156,678; 196,681; 191,022 | 191,022 | 180,160; 172,340; 194,553 | 180,160 | 0.94 |
| visits | 187,919; 258,273; 252,679 | 252,679 | 228,432; 249,000; 263,344 | 249,000 | 0.99 |
| enrich | 218,525; 289,982; 277,690 | 277,690 | 297,197; 294,446; 320,349 | 297,197 | 1.07 |
| topn | 117,013; 143,126; 145,719 | 143,126 | 137,420; 138,775; 157,415 | 138,775 | 0.97 |
| join | 155,904; 247,498; 230,533 | 230,533 | 206,346; 236,742; 257,172 | 236,742 | 1.03 |

The geometric mean of the ratios is 1.00. The peak memory of topn was 688, 667 and 685 MiB on 0.5.0, and 758, 771 and 769 with the fixes. The others' was not kept.

## The pipelines at 7d98f0b4

Figures are again events for each CPU-second.

| Pipeline | 0.5.0 | Median | With the fixes | Median | Ratio of medians |
|---|---|---|---|---|---|
| parcel-eta | 375,614; 406,769; 579,513 | 406,769 | 378,922; 465,624; 374,132 | 378,922 | 0.93 |
| order-ledger | 145,534; 151,043; 205,049 | 151,043 | 142,146; 166,910; 127,500 | 142,146 | 0.94 |
| visits | 167,027; 181,230; 269,101 | 181,230 | 170,550; 191,863; 174,062 | 174,062 | 0.96 |
| enrich | 191,665; 227,547; 314,286 | 227,547 | 215,616; 259,561; 220,496 | 220,496 | 0.97 |
| topn | 117,067; 124,825; 173,536 | 124,825 | 119,874; 128,999; 111,258 | 119,874 | 0.96 |
| join | failed; 193,316; 266,619 | 229,968 | 165,770; 171,181; failed | 168,476 | 0.73 |

The geometric mean of the ratios is 0.91. Only the join's median is outside 0.5.0's range. It was also 11% slower in the second round, when the other five were all faster.

**The cause of the join's two failures is not known.** Both times `bench/run` exited with an error, before the output was checked, and only the end of the stack trace was kept. They were the two runs that waited longest for the host. On a quiet host, all six later runs passed.

Peak memory is in MiB.

| Pipeline | 0.5.0 | Median | With the fixes | Median | Ratio of medians |
|---|---|---|---|---|---|
| parcel-eta | 1,514; 1,549; 1,438 | 1,514 | 1,476; 1,434; 1,473 | 1,473 | 0.97 |
| order-ledger | 1,151; 1,167; 1,169 | 1,167 | 1,192; 1,172; 1,229 | 1,192 | 1.02 |
| visits | 1,354; 1,448; 1,284 | 1,354 | 1,434; 1,327; 1,411 | 1,411 | 1.04 |
| enrich | 2,809; 2,773; 2,597 | 2,773 | 2,823; 2,674; 2,785 | 2,785 | 1.00 |
| topn | 682; 667; 690 | 682 | 700; 765; 756 | 756 | 1.11 |
| join | failed; 2,395; 2,437 | 2,416 | 2,846; 2,887; failed | 2,866 | 1.19 |

The geometric mean of the ratios is 1.05.

## The join at 59ddfcdf

It ran alone, at a scale of 0.3, and no run waited 3 s for the host. Every output was right, with no gaps.

| Figure | 0.5.0 | With the fixes | Ratio of medians |
|---|---|---|---|
| Events for each CPU-second | 198,597; 270,709; 255,754 | 216,076; 197,109; 219,106 | 0.84 |
| Peak memory, MiB | 2,364; 2,081; 2,100 | 2,506; 2,434; 2,497 | 1.19 |

## Nexmark at 7d98f0b4

Times are CPU microseconds an event, by round, so less is better.

| Query | 0.5.0 | Median | With the fixes | Median | Ratio of medians |
|---|---|---|---|---|---|
| q0 | 1.46; 1.65; 1.17 | 1.46 | 1.93; 1.79; 2.15 | 1.93 | 1.32 |
| q1 | 1.54; 1.51; 1.16 | 1.51 | 1.80; 2.01; 2.13 | 2.01 | 1.33 |
| q2 | 1.17; 1.30; 0.94 | 1.17 | 1.43; 1.35; 1.89 | 1.43 | 1.22 |
| q3 | 1.56; 2.16; 1.46 | 1.56 | 3.42; 2.05; 2.45 | 2.45 | 1.57 |
| q4 | 4.83; 4.55; 3.37 | 4.55 | 5.63; 5.08; 5.71 | 5.63 | 1.24 |
| q5 | 4.29; 4.23; 3.44 | 4.23 | 5.03; 3.29; 4.97 | 4.97 | 1.17 |
| q7 | 7.03; 5.24; 3.62 | 5.24 | 5.86; 4.80; 6.53 | 5.86 | 1.12 |
| q8 | 2.19; 2.53; 1.90 | 2.19 | 2.60; 2.39; 2.76 | 2.60 | 1.19 |
| q9 | 9.28; 8.80; 5.64 | 8.80 | 6.52; 6.79; 9.42 | 6.79 | 0.77 |
| q10 | 1.23; 1.01; 1.07 | 1.07 | 2.13; 1.87; 2.52 | 2.13 | 1.99 |
| q11 | 2.66; 2.16; 1.80 | 2.16 | 3.33; 3.54; 3.22 | 3.33 | 1.54 |
| q12 | 2.49; 2.44; 2.29 | 2.44 | 2.88; 3.17; 4.39 | 3.17 | 1.30 |
| q13 | 2.82; 2.84; 2.38 | 2.82 | 3.87; 2.93; 4.50 | 3.87 | 1.37 |
| q14 | 1.74; 1.74; 1.90 | 1.74 | 2.27; 2.35; 2.36 | 2.35 | 1.35 |
| q15 | 3.89; 3.76; 3.48 | 3.76 | 4.67; 3.83; 5.33 | 4.67 | 1.24 |
| q16 | 5.44; 5.53; 3.86 | 5.44 | 6.98; 5.51; 7.25 | 6.98 | 1.28 |
| q17 | 2.79; 2.64; 1.80 | 2.64 | 4.10; 2.23; 3.01 | 3.01 | 1.14 |
| q18 | 3.53; 3.34; 2.24 | 3.34 | 3.13; 2.98; 4.63 | 3.13 | 0.94 |
| q19 | 7.06; 5.96; 3.91 | 5.96 | 6.97; 5.23; 7.86 | 6.97 | 1.17 |
| q20 | 5.18; 5.64; 3.90 | 5.18 | 6.70; 4.82; 6.14 | 6.14 | 1.19 |
| q21 | 3.69; 4.15; 2.08 | 3.69 | 3.73; 3.12; 4.21 | 3.73 | 1.01 |
| q22 | 1.48; 1.33; 0.91 | 1.33 | 1.04; 1.25; 1.73 | 1.25 | 0.94 |

The geometric mean of the ratios is 1.22. By round it is 1.17, 1.03 and 1.77, so the fixes were slower even in the rounds that favoured them.
Every run of q0, q1, q2, q4 and q10 to q14 was slower than every run of 0.5.0's. The other queries' ranges overlap, and that includes q3's loss and q9's gain.
Release 0.5.0 did 3.2 times Flink's events for each CPU-second, on longer runs. Dividing that by 1.22 gives about 2.6, which is an estimate, and under the target of 3.
