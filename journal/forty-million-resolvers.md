# Forty million resolvers, behind nginx

The aim: 5,000 followers behind one nginx cost the origin at most 5 requests a statement. `TestACrowdBehindNginx` (now a benchmark, which CI runs) runs 5,000
of package `client`'s followers, each on its own connection, against Debian's nginx 1.22 and `halden dev`.

| configuration | requests at the origin |
| --- | --- |
| `proxy_cache_lock on` | 51 for 10 statements |
| and `proxy_cache_min_uses 0` | **7 for 6 statements**: one each, and one for the head |

**Why five?** The first row was exactly five for every statement, which no race would give. nginx counts the uses of a cache
item in ten bits. At every 1,024th request the count wraps to 0, the item seems too rare to cache, and that request goes
around the lock: 1 + ⌊5,000 / 1,024⌋. It would have grown with the crowd.

**In an outage** the origin answers "not yet", to be kept for a second. The lock does not cover an item that has expired, so
it takes `proxy_cache_use_stale updating` too. With it, 8 s of outage cost 2 requests. Without it they cost 2,820, in one run
on a starved machine.

**nginx costs up to half a second.** Those who wait for its lock look again every 500 ms, which cannot be set. From stamp to
follower took 300 ms at the median and 526 ms at worst. A cache that wakes its waiters would not add this.

## A test that measured itself

Under the race detector, on a starved machine, the test failed once: 77 requests in 11 s of outage, where it allows 55. The crowd had fallen 31 statements behind,
and two faults of the test did the rest.

- It counted at a proxy **inside the crowd's process**. That waited its turn among 5,000 followers, so nginx took the origin for dead and asked again. Held to a few cores, it
  let over 1,600 requests for one entry through. The counter is now a second nginx.
- It charged **catching up** to the outage, which is allowed so much a second, and not to the statements. Now the crowd catches up first, that is held to the same 5 a statement, and then the outage is counted.

The limits and the crowd are as they were. Catching up had not been measured by itself before:

| cores, with the race detector | median lag | requests while following | with catching up | in the outage |
| --- | --- | --- | --- | --- |
| 20 | 7.6 s | 13 for 13 statements | 26 | 9 |
| 8 | 7.9 s | 28 for 16 | 47 | 8 |

On four cores the old test and the new both fail, because the crowd does not get its statements in the time allowed.

So a scattered crowd does cost more. Followers at different numbers, who heard different heads, ask for `/entries/A/B` with every pair of those, and a cache cannot share them. Runs that
begin and end at fixed numbers would be shared. We left it: it stayed within the 5 a statement, and a run that began early could cross a handover.

**The starved counter had also shown a fault of ours,** which [the reviewer saw](independent-review.md#the-crowds-test-replaced) and we had not. nginx lets all who have waited for
`proxy_cache_lock_timeout` go to the origin, and we had set it to 15 s. Our followers give up after 10, but other readers need not. With an origin that never answered, 200 readers made 202 requests. The timeout is now an hour, and
`TestAStalledOriginIsSparedTheCrowd` allows them 20.

## What one core serves

`wrk -t4 -c200 -d4s` for one `/entry/N` over plain HTTP on loopback, with the server held to one core by `taskset`. Three
runs each, on a machine that was busy with other work, so these are low rather than high.

| | requests a second |
| --- | --- |
| nginx with `deploy/nginx/halden.conf`, one worker | 44,100, 34,500, 30,200 |
| the read API itself, `GOMAXPROCS=1` | 22,600, 28,200, 22,200 |

With 2,000 witnesses, an entry takes 925 bytes without changes and 1,174 with five, plus 248 of headers. That was early in a
log; after a year its edge adds about 400 bytes.

## The arithmetic

| 40 million resolvers, each taking every statement | |
| --- | --- |
| requests | 40 million a second |
| cache cores, at 30,000 each | 1,300 |
| traffic, at 1.8 kB | 580 Gbit/s in all; 14 kbit/s, or 160 MB a day, for one resolver |
| caches, at 50,000 connections each | 800, each sending 720 Mbit/s |
| at the origin | 800 requests a second: a twenty-fifth of one core |
| the daily re-signing, 821 kB | 33 TB; 41 GB a cache, which is 33 s at 10 Gbit/s |
| a new resolver | the roster, and a snapshot of 1.33 MB |

So the origin's load follows the number of caches, and any network can add one, since none is trusted. The core count is a
floor: it is for cache hits without TLS, and a waiting follower also costs its timers. We have not measured a cache with
50,000 connections. The re-signing is the hard part, as it arrives all at once, and the statements after it wait behind it.

## Ten thousand, far away

`BenchmarkTheFarEnd` has four nginx with the shipped file, 40 to 280 ms from three replicas, and followers 10 to 200 ms from two of them. The log has 3,000 statements and takes ten changes a second. The delay is a sleep, with no loss and no limit on bandwidth.
Ten followers check a certificate once between them. There are four witnesses on loopback, so a round takes 25 ms, and a real one's time comes on top. Then the caches stop for 10 s and restart empty, while 4,000 readers return from anywhere in the log and 1,000 fetch the zone.

Three runs, with everything on one AMD EPYC of 32 cores:

| | | | | aim |
| --- | --: | --: | --: | --: |
| from tick to follower, ms: median | 376 | 377 | 377 | |
| p99 | 659 | 658 | 670 | 1,500 |
| worst | 724 | 727 | 754 | |
| requests a second at the origin | 4 | 3 | 4 | |
| after the restart, s until the last was current | 24 | 20 | 29 | 60 |
| requests at the origin meanwhile | 14,723 | 10,335 | 12,237 | |
| the longest wait of a tick, read at the replicas, s | **4.6** | **3.7** | 2.4 | 3 |

**A tick was late in two runs of three.** The machine had other work, so we first blamed that, and then the crowd, which checks its certificates on the replicas' cores. A third suspect was that the timing reader merely queued behind the crowd.

## Why ticks were late

On a machine that ran nothing else, every run was late, and by more. The replicas' own `halden_authority_wait_seconds` agreed, so it was not the reader. Each pair of rows was played alternately:

| | the longest wait of a tick, s | s until the last was current | requests at the origin | a follower's p99 before the restart, ms |
| --- | --- | --- | --- | --- |
| 5c6d6f6b | **8.6, 6.9, 24.6** | 27, **63**, 46 | 44,126; 24,314; 42,286 | 664, 658, 657 |
| with the crowd kept off 8 cores | 1.0, 1.4, 0.9 | 22, 19, 23 | 8,912; 8,199; 8,581 | 657, 653, 657 |
| 5c6d6f6b | **6.3, 6.0, 11.4** | 26, 27, 36 | 29,066; 20,085; 24,416 | 682, 698, 653 |
| with runs read in turns, and the crowd on all cores (kept) | 0.61, 0.37, 0.34 | 33, 21, 22 | 29,105; 22,892; 18,909 | 708, 686, 673 |

The second row would have passed, and hidden the fault: a tick of 25 ms still took a second. [The readers' budget](readers-wait-so-that-witnesses-sign.md) admits work by an estimate and by the clock, whether or not
earlier work has ended. Readers who return from different numbers ask for thousands of different runs, and each record of a run opens the ledger's files. Once runs took longer than their estimate, they piled up, and the
replica's own goroutines queued behind them. The crowd's share of the cores only made that worse.

Now no more runs are read at once than readers have cores: two on a replica, and one on a witness. A turn covers only the reading, so no slow reader holds one. Followers need none.
In `TestRunsAreReadInTurns`, 200 were read at once without the rule. The benchmark is as it was, and meets every aim. Its followers' median is 376 to 406 ms.

We did not try a higher estimate, which would be wrong again on a slower or busier machine. Nor did we try runs that begin at fixed numbers, which would spare the origin most of these requests, but only from clients that keep to them.

In the run of 63 s, the straggler was a new reader, when 99% of those were current after 23 s. It was not traced, and the turns may not have cured it.
CI does not run the benchmark.

## The sum again

These are by arithmetic. A light resolver is assumed to ask 1,000 questions a day that it has not cached, at 3 kB each.

| if all 40 million | requests a second | Gbit/s | cores |
| --- | --: | --: | --- |
| take every statement of the root | 40 million | 580 | 1,300 of caches |
| poll the root every 30 s, for 4.7 MB a day | 1.3 million | 17 | 44 of caches |
| are light, for a TLD | 460,000 | 11 | 31 of archives, at 14,900 each |

The origin gets one request a statement from each cache of followers, and an archive is a follower.
