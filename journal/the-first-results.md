# The first results

*Overtaken: these figures are of an earlier tree. [The eighth results](the-eighth-results.md) have the present ones.*

Every full-size run of the first design, up to `12ef3dc`, against what we set out to reach. [Later ones](the-third-results.md) are better.
The lab ran on 32 virtual cores with the real root zone and `cities.csv`. **Q** is a machine that ran nothing else; **D**
is a developer's machine, from which the host stole about 5%, with the independent recorder attached. We meant to take
the worst of three runs of each scenario on the last commit, and have not: most have one or two, on neighbouring commits.
Runs made while tuning, many of them far worse, are in [the entry on overload](overload-must-not-feed-itself.md).

## Waits

In ms. The aim is always no late tick and no violation.

| scenario | commit | on | p50 / p99 / worst | floor | late | aim | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | `b6e21ce` | Q | 270 / 368 / 388 | 177 | 0 | p50 ≤ 283, p99 ≤ 354 | p99 missed by 14 |
| `five-relays` | `a376171` | Q | 261 / 308 / 312 | 171 | 0 | p50 ≤ 274, p99 ≤ 342 | met |
| `quarter` | `bc725ca` | Q | 412 / 1,247 / 1,256 | 263 | 0 | p50 ≤ 421, worst ≤ 1,000 | worst missed by 256 |
| | `b6e21ce` | Q | 369 / 914 / 956 | 263 | 0 | | met |
| `liars` | `bc725ca` | Q | 412 / 1,365 / 1,445 | 272 | 0 | p99 ≤ 1,200 | missed by 165 |
| | `a376171` | Q | 425 / 2,160 / 2,314 | 272 | 0 | | missed by 960 |
| `failover` | `a376171` | Q | 331 / 957 / 1,130 | 231 | 0 | worst ≤ 2,000 | met |
| | `e24d999` | D | 336 / 964 / 1,047 | 228 | 0 | | met |
| `amnesia` | `a376171` | Q | 322 / 1,030 / 1,590 | 237 | 0 | p99 ≤ 711 | missed by 319 |
| | `e24d999` | D | 329 / 653 / 714 | 237 | 0 | | met |
| `ten-hertz` | `bc725ca` | Q | 524 / 933 / 1,055 | 171 | 0 | p99 ≤ 513 | missed by 420 |
| | `b6e21ce` | Q | 294 / 506 / 719 | 171 | 0 | | met |
| `lying-authority` | `a376171` | Q | 264 / 914 / 914 | 161 | 0 | | |
| | `e24d999` | D | 282 / 599 / 599 | 161 | 0 | | |
| `outage` | `a376171` | Q | 327 / 3,630 / 3,630 | 161 | **5** | | **failed** |
| | `e24d999` | D | 382 / 4,626 / 4,626 | 161 | **4** | | **failed** |
| | `26b6e2a` | D | 276 / 1,501 / 1,501 | 154 | 0 | | passed, after a fix |
| `bursts` | `bc725ca` | Q | 1,842 / never / never | 171 | **49** | p99 ≤ 513, batches ≤ 10 s | **failed**; batches 9.8 s, 46 s, never |
| | `b6e21ce` | Q | 445 / 5,081 / 5,639 | 171 | **6** | | **failed**; batches 7.4 s, 40 s, never |
| | `7387cfb` | D | 473 / 7,000 / 13,777 | 171 | **7** | | **failed**; batches 8.7 s, 23 s, 21 s |
| with 1,000 | `b6e21ce` | Q | 325 / never / never | 174 | **28** | | **failed**; batches 4.7 s, 17 s, never |

No run gave a wrong answer, and no node crashed. The runs of `bursts` before `7387cfb` also broke promise 3 as the checker reads it:
acknowledged changes were still unpublished when the run ended. The switch was at most 12 ms late at p99, except in D's
`lying-authority` (58 ms), but on Q its worst packet was up to a second late, and we do not know why.

Baseline and `e24d999` in turn on Q, `steady` for 30 s, three times each:

| | p50 | worst | witness, ms | leader, ms | leader, KiB |
| --- | --- | --- | --- | --- | --- |
| [baseline](baseline.md) | 401, 321, 327 | 745, 472, 478 | 9.6, 8.1, 8.3 | 792, 853, 821 | 2,034, 2,829, 2,625 |
| `e24d999` | 264, 259, 262 | 381, 328, 337 | 4.7, 4.3, 4.4 | 226, 172, 185 | 676, 341, 370 |

Each commit brought its own lab, and the later lab's switch is more punctual (0.5 against 2 to 3 ms late at p99), so a few
milliseconds of that gain are the instrument's.

## An ordinary statement

The leader's `/status` splits each wait. Of about 260 ms, with a floor of 177:

| | ms |
| --- | --- |
| Raft commits the statement | 15 |
| the floor | 177 |
| jitter on four hops, the detour through a relay, and 2,000 witnesses queueing for 30 cores and one disk | about 40 |
| Raft commits the certificate while three witnesses store it | 17 |
| the client, which may be in another city, fetches and verifies | about 10 |

## What is missed, and why

Much of it has one cause. The machine can give 2,000 witnesses about three statements a second, and anything else
that they do comes out of the same 32 cores, which behave like 16 when all are busy. The simulator gives each node its
own processor, and [there](rival-trees.md) `quarter` and `liars` meet their aims. So did the faults of `quarter`'s kind on
[100 real machines](the-first-tree-on-real-machines.md). That explains the misses. It does not excuse them: the aims were set for this lab.

- **`quarter`, `amnesia`:** the worst ticks come not when witnesses die but when hundreds start again. Each replays its
  zone, samples 32 peers and shakes hands with about a dozen, while the rest must all sign.
- **`liars`:** the worst ticks come when 500 liars, shut out for garbage, all shake hands again, and during the flood,
  which they pay for on the same cores.
- **`outage`:** recovery from the cut is on time. After the restart of everything, opening 2,000 ledgers is a third
  of the first eight seconds. The late ticks came after that, when a backlog of 50 KB went out as a batch. With small
  backlogs left to the proposals, the one run since was on time, and published 6.2 s after the restart.
- **`ten-hertz`:** 500 witnesses at 3.5 ms, ten times a second, are 18 cores before any queueing. About half is BLS.
- **`bursts`:** 50 changes a second are 16 KB a statement, and take two thirds of the machine before any burst.
  [A batch](spreading-a-batch.md) then competes for the rest. A batch that rewrites the whole root zone was not tried at 2,000.
  We blamed the machine for all of this, until the run with 1,000 witnesses failed on a machine that was three quarters
  idle. **That was a bug.** Replicas asked each other for 24 chunks at a time, the transport puts together eight messages
  at a time, and jitter interleaved them so that few were ever whole. A leader could lack an acknowledged batch for half a
  minute, and no change may overtake one whose names it does not know. With six at a time, acknowledging 1 MB went from
  4.1 to 0.56 s. The simulator does not model fragments, and could not have found it. Since that fix every change is
  published, but the ticks from 76 to 82 s, as the 1 MB batch came out, were still late. We have not found out why.
- **A witness's CPU** is 4.5 ms in `steady`, against 4. About half is checking the certificate and signing.
- **The leader's CPU** is 210 ms against 60. In a profile a quarter was Go's scheduler waking for single packets, and
  nearly a fifth sending them. It also serves readers and takes changes. On a machine of its own it used 102 ms.

Met: a witness sends 6 KiB of 16 and takes 10.8 MiB of 12; the leader sends under 0.5 MiB of 1; a client
[verifies in 1.3 ms](what-a-certificate-costs-to-check.md) of 2.

A statement's cost follows its changes and not the zone. With 30 witnesses for 60 s, a zone of 1,400 delegations cost a
witness 6.57 ms a statement, and one of 100,000 cost 6.72 ms; the waits were 300 and 302 ms. Growth in witnesses has been
measured only [in the simulator](simulator.md#growth). Memory and start-up over 100,000 statements are
[with the ledger](a-ledger-that-opens-in-constant-time.md#the-same-for-whole-processes).

## What came of it

We listed five things to try. Cheaper handshakes became [none at all](no-connections.md), which mattered most. The others became
[a quicker start](a-ledger-that-opens-in-constant-time.md#what-a-restart-costs), [packets in batches](what-a-packet-costs.md) and
[telling loss from slowness](loss-is-not-slowness.md); staying a star when the leader's region is gone was [given up](the-slowest-rounds.md).
The late ticks of `bursts` went when batches were [prepared ahead](a-batch-is-paid-for-before-its-statement.md).
