# Answering an ISP

**The problem.** Behind the guard, every question for the zone comes to `halden resolver`. A whole copy gave a tenth to a thirty-fifth of NSD's answers on one core. A light resolver gave 300 a second from 100 ms away,
and one client's 2,000 junk names a second left another client with none (F3003). It took the questions of a TCP connection one by one, and so never recovered from a stall (F3004).

## How it was measured

dnsperf with DO set, for 4 s, at the signed root and at a million unsigned delegations that took 20 changes a second. Whole copies and NSD had one core each, the same one. Old and new alternated, three times.
Other work kept the load of the 32 cores between 100 and 180, so rates are low and uneven, and the CPU time of an answer says more. dnsperf does not ask again, as a resolver would.

| answers a second; µs of CPU each | NSD | cb358474 | now |
| --- | --- | --- | --- |
| whole, root, Zipf | 55,300 to 65,400; 9 to 11 | 7,700 to 10,800; 79 to 106 | 35,100 to 41,100; 19 to 21 |
| whole, root, absent | 48,800 to 79,000; 8 to 10 | 2,200 to 3,300; 289 to 347 | 28,700 to 32,400; 26 to 29 |
| whole, million, Zipf | 30,500 to 43,500; 12 to 14 | 5,600 to 9,200; 92 to 128 | 23,900 to 28,500; 29 to 30 |
| whole, million, absent | 50,100 to 60,700; 8 to 9 | 8,800 to 12,400; 70 to 75 | 18,800 to 23,600; 41 to 44 |
| light at 100 ms, root, Zipf | | 415 to 421; 635 to 724 | 12,200 to 14,900; 46 to 47 |
| light at 100 ms, million, each name new | | 338 to 340; 578 to 626 | 3,300 to 6,100; 182 to 214 |

| real names answered | cb358474, light | light | whole, on two cores |
| --- | --- | --- | --- |
| root, beside 2,000 junk names a second | 23% to 25% | all | |
| root, beside 20,000 | 4% to 7% | 93% to 98% | 98% |
| million, beside 2,000 | 16% to 17% | all | |
| million, beside 20,000 | 4% to 8% | 26% to 32% | 82% to 95% |

The aims were half of NSD's rate, 5,000 new names a second, and 99.9% beside 20,000. By CPU time the first is met for the root's real names, and missed elsewhere. The second was met in one run of three. The third was never met.
That flood takes about a core, which the machine did not always give: at a load of 80, the root had 99.3% when light and 99.5% when whole. A light resolver of a large zone cannot meet it at all, since a junk name looks like a real one until it is proved.

## A whole copy

Each step was measured once, in µs of CPU for an answer.

| | root, Zipf | root, absent | million, Zipf | million, absent |
| --- | --: | --: | --: | --: |
| cb358474 | 83 | 329 | 123 | 71 |
| queries and replies in wire form, 32 packets a system call, and no second check of a record's form | 25 | 147 | 143 to 173 | 126 |
| and popular names kept decoded, and a signpost at each record of a small chain | 19 | 35 | 30 | 54 |
| and names compared without a copy | 19 | 27 | 30 | 42 |

We had guessed that the DNS library was the whole cost. For a zone on disk, 85% was reading and hashing pages, about five for each answer, and the first step showed no gain there.
The kept names outlast a change: each has the hash of its 4,096th of the trie, and counts while that is the same. They take up to 30 MB.

## A light resolver

Its limit was 32 requests for each round trip, and each request holds memory, of which it has 48 MiB.

| option | outcome |
| --- | --- |
| 512 requests at once | Not built. A witness takes 256 connections in all, and each request repeats the certificate, the apex and the top of the trie |
| further names in a query string | Dropped. The shipped nginx refuses a query string |
| further names in a header | **Chosen.** An older server or a cache ignores it, and the names that a proof leaves out wait again. So no code asks what the server can do |
| keep answers, and follow the log to learn what has changed | Not built. It takes every change's bytes, and cannot deny a name that nobody has asked for |
| keep the proofs' parts of the trie | **Chosen.** A new proof shows hashes, and whatever was kept under an equal hash counts again. So a name takes a request only after a change near it, and nothing new is trusted |

The kept trie answers for a second after the last proof of the newest statement, as single proofs did before. A hundred questions at once, and four a second, get a proof of their own all the same. So a quiet machine
sees a new name at once, and on a busy one those proofs renew the trie without a timer. When the trie passes 5 MiB it is dropped whole.

A proof of 32 names is over the 16 KiB beyond which requests to one server take turns. We took that for the limit, and allowed 1,500 bytes more for each name. It gave 2,700 to 3,600 answers a second against 2,700 to 4,500,
for 3 MiB more, and was dropped. The limit is the collector, which had 45% of the CPU in a heap of 20 MiB. Collecting only at that limit took a new name from about 230 µs to about 200.

**The heap was then cut to 17 MiB, and the trie to 4.** The program grew by 2 MB with the private log, and the peak reached 49,384 KiB. With a trie of 3 MiB it was about 45,900, but the root takes 3.4. [That cost half of the answers](#room-for-a-light-resolvers-heap) in a large zone.
An installed copy counts 8 MiB less of its file than the linker's own does, so the test could have run one. A second reader found that laxer, so the program shrank instead.

Waiting questions are served newest first. In the order of arrival, a backlog would make every answer later than its asker's retry, which would keep the backlog up.

## Room for a light resolver's heap

With the smaller heap, the test of its 48 MiB had 1.3 MiB to spare, and failed on an overloaded machine ([F3840](bugs/F3840-a-starved-light-resolver-outgrew-its-memory.md)).
Each row adds to the one above. The speeds are of `BenchmarkLightResolver` with no round trip, changed to 50,000 delegations, in three alternating runs of 20,000 new names. The load was 150 to 700 on 32 cores, so compare the CPU times.

| | answers a second | µs of CPU for each | peak in the test, KiB |
| --- | --: | --: | --: |
| heap of 20 MiB, trie of 5 | 1,434; 1,123; 1,369 | 314; 308; 297 | 49,384 |
| heap of 17 MiB, trie of 4 | 462; 671; 611 | 774; 641; 515 | 46,412 to 52,568 in 3 runs |
| no `text/template` | 718; 750; 285 | 557; 474; 627 | 42,556 to 50,660 in 8 runs, of which 3 failed |
| heap of 16 MiB beyond what Go has mapped at its start | not run | not run | 42,380 to 45,584 in 8 runs |
| a cancelled request stops waiting for its turn | 1,293; 1,515; 2,207 | 236; 254; 218 | 42,956 to 44,796 in 5 runs |

The last row alternated with three more runs of the third, which gave 1,296, 511 and 516 answers a second, at 542, 598 and 553 µs.
With the benchmark's own 1,000 delegations, which fit in the trie, the first three rows did not differ: 43 to 60 µs, and 4,900 to 8,200 answers a second.

**The program's file is most of the memory.** Straight from the linker, Linux counts nearly all of it. One use of `text/template`, for the DNS servers' files, made the linker keep every exported method: 3.5 MB of 31.
Those files are now written by plain Go, and were the same byte for byte for 50,000 random plans. The tables that packages build at their start take 1 MB in all, so we left them.

**Not chosen.** A process that starts with `GOMAXPROCS=2` and no memory profile maps nothing for other processors, and peaked at 42,348 to 43,564 KiB in 8 runs. But the resolver would have to execute itself anew, for about 1 MiB.

## A stalled log

A light resolver stopped after a minute without a statement, and a whole copy after a day. The reason was its mark: an idle one could be shown any statement since its last question.
It now asks for the head twice a minute. Lying servers can then only hold it where it is, as they can a whole copy, and it says so after a minute.
It does not go on for the SOA's expire time as a whole copy does, since that would make an operator's `--max-age 1m` mean a week.

`--on-stale dnssec` goes by the mark's time and not by the zone's, so that a registry cannot cause it by publishing a broken zone. It waits one more minute of running time, or every boot after a holiday would begin unprotected.
