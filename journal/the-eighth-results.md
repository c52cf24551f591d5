# The eighth results

These are of 2,000 real processes at `5c6d6f6b`, with [one consensus](one-consensus.md) and [the shorter wait](a-hundred-milliseconds-off-the-wait.md). That entry has each change's own gain.
`steady` is 56 ms faster at the median than at `a1858023`, and `failover` 103. **No aim for `steady` or `harder/busy` is met, and the tail of `harder/busy` is worse.**

## What is missed

| | aim | measured | at `a1858023` |
| --- | --: | --: | --: |
| `steady`: p50 over the floor | 1.6 | 1.76 to 1.89 | 2.11 to 2.22 |
| p99 over the floor | 1.75 | 1.90 to 2.50 | 2.32 to 13.4 |
| a change's p99, ms | 1,550 | 1,672 to 1,711 | 1,746 to 3,353 |
| a witness's CPU, ms | 2.25 | 4.3 to 4.8 | 4.4 to 5.5 |
| the leader's | 65 | 100 to 120 | 128 to 252 |
| `harder/busy`: a tick's p99, s | 1 | 4.4 to 9.9 | 2.9 to 5.0 |
| a change's p99, s | 3 | 18 to 58 | 23 to 72 |

The causes below are by arithmetic and from earlier profiles. These runs were not profiled.

**The wait.** The simulator, in which each witness has its own processor, gives 271 ms, or 1.53 floors. Processes take 40 to 57 more, and we put that down to the cores that they share.
About 690 holders each check the certificate before they answer, all at the same moment. At 1.3 ms each, that is 30 ms of the witnesses' 30 cores. The round's 1,900 signatures, at 0.25 ms, are 16 more.

**A change** that just misses a cut waits an interval, the `lead` of 400 ms, and a tick's wait. Even with the wait at the floor, that is 1,577 ms, or about 1,567 at p99. The aim needs a shorter `lead`, for which [the worst round](../docs/on-time.md#the-envelope) has no room.

**A witness's** limit is about 2.1 ms while it checks each certificate with a pairing, so the aim leaves 0.15 for all that is avoidable. The rest is wake-ups, system calls and cold caches, with [no single cause](a-flat-profile.md). None of it was taken off.

**The leader's** time is nearly all messages. It sends about 1,900 a statement, where 980 would do. The shorter wait was bought with 630 of them.

**`harder/busy`** does not fit this machine. 2,000 witnesses at 10 ms take 20 cores, before the emulator and the replicas. The machine was 79 to 88% busy, and the emulator 15 to 220 ms late at p99, against 0.4 in `steady`.
The simulator's worst tick is 487. That is [F84](bugs/F84-late-ticks-with-2000-processes-on-one-machine.md).

## Every run

The machine was virtual and ran nothing else: AMD EPYC, 32 cores, 126 GiB, Linux 6.18. Each commit was played by its own lab, with the matrix `cities`, in the order of the rows.
Times are in ms, and CPU is for a statement. With at most 50 ticks, p99 is the worst. "Stolen" is the share of the processors that the host took. No node crashed, and there was no violation but lateness.

`steady` for 40 s, against the first version:

| commit | p50 | worst | floor | late | a change's p99 | witness | leader | stolen, % |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 947d9cb | 401 | 611 | 176 | 0 | | 9.07 | 850 | 5 |
| 5c6d6f6b | 328 | 438 | 176 | 0 | 1,711 | 4.78 | 120 | 0 |
| 947d9cb | 350 | 511 | 177 | 0 | | 8.42 | 852 | 0 |
| 5c6d6f6b | 326 | 381 | 172 | 0 | 1,711 | 4.61 | 110 | 0 |
| 947d9cb | 331 | 474 | 172 | 0 | | 8.18 | 843 | 0 |
| 5c6d6f6b | 325 | 345 | 172 | 0 | 1,703 | 4.42 | 104 | 0 |

Against `a1858023`, each turn played all three scenarios. The first 50 s of `failover` have the kill and the pause.

| scenario | commit | p50 | worst | floor | late | a change's p99 | witness | leader | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `steady`, 40 s | a1858023 | 393 | 2,376 | 177 | 0 | 3,353 | 5.50 | 252 | 8 |
| | 5c6d6f6b | 326 | 386 | 177 | 0 | 1,700 | 4.74 | 119 | 1 |
| | a1858023 | 377 | 411 | 177 | 0 | 1,767 | 4.40 | 128 | 0 |
| | 5c6d6f6b | 321 | 353 | 177 | 0 | 1,697 | 4.56 | 114 | 0 |
| | a1858023 | 373 | 418 | 177 | 0 | 1,746 | 4.48 | 138 | 0 |
| | 5c6d6f6b | 311 | 336 | 177 | 0 | 1,672 | 4.33 | 100 | 0 |
| `failover`, 50 s | a1858023 | 507 | 1,495 | 228 | 0 | 2,123 | 4.29 | 107 | 3 |
| | 5c6d6f6b | 417 | 961 | 231 | 0 | 2,033 | 4.20 | 99 | 0 |
| | a1858023 | 505 | 1,519 | 228 | 0 | 2,136 | 3.79 | 87 | 0 |
| | 5c6d6f6b | 404 | 941 | 231 | 0 | 2,020 | 3.99 | 92 | 0 |
| | a1858023 | 508 | 1,512 | 231 | 0 | 2,080 | 3.86 | 91 | 0 |
| | 5c6d6f6b | 402 | 961 | 231 | 0 | 2,016 | 4.01 | 93 | 0 |
| `harder/busy`, 35 s | a1858023 | 2,787 | 5,047 | 174 | **16** | 72,419 | 10.13 | 1,343 | 6 |
| | 5c6d6f6b | 1,573 | 4,403 | 172 | **5** | 17,899 | 9.95 | 518 | 0 |
| | a1858023 | 1,493 | 2,873 | 174 | 0 | 29,678 | 10.23 | 954 | 0 |
| | 5c6d6f6b | 3,518 | 9,917 | 174 | **24** | 57,959 | 9.21 | 644 | 6 |
| | a1858023 | 1,408 | 3,618 | 174 | **3** | 23,430 | 10.30 | 809 | 0 |
| | 5c6d6f6b | 1,508 | 7,031 | 172 | **5** | 24,690 | 10.50 | 608 | 1 |

Earlier runs of `steady` on such a machine, of which only these figures were kept:

| commit | p50 | the tail | CPU |
| --- | --- | --- | --- |
| a1858023 | 375, 379, 373 | p99 394, 389, 388 | |
| 71befefc | 371, 366, 378 | | |
| a little before 5c6d6f6b, with a floor of 172 | 330, 331, 315 | worst 356, 403, 342 | the leader 118 to 121, a witness 4.3 to 4.5 |

## The tail of `harder/busy`

The host had taken 6% from one run of each commit, so we played that scenario three times more:

| commit | p50 | worst | floor | late | a change's p99 | witness | leader | stolen, % |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| a1858023 | 3,326 | 5,073 | 174 | **25** | 64,331 | 10.33 | 1,506 | 1 |
| 5c6d6f6b | 1,721 | 5,863 | 174 | **7** | 31,144 | 10.59 | 597 | 0 |
| a1858023 | 2,039 | 3,220 | 174 | **4** | 35,991 | 10.12 | 1,029 | 0 |
| 5c6d6f6b | 1,931 | 6,197 | 172 | **9** | 27,253 | 9.98 | 576 | 0 |
| a1858023 | 2,181 | 3,847 | 174 | **2** | 31,551 | 9.82 | 937 | 0 |
| 5c6d6f6b | 1,990 | 5,344 | 172 | **10** | 24,408 | 9.75 | 493 | 0 |

Over all six, 60 ticks of 210 were late, against 50. The worst tick was longer in five pairs of six.

Three more were against `dcbe12ce`, in which a lossy leader resigns to its successor. That makes no difference here:

| commit | p50 | worst | floor | late | a change's p99 | witness | leader | stolen, % |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 5c6d6f6b | 2,164 | 4,891 | 172 | **7** | 46,667 | 11.01 | 596 | 0 |
| dcbe12ce | 2,613 | 7,240 | 174 | **12** | 36,007 | 10.16 | 625 | 0 |
| 5c6d6f6b | 2,176 | 6,066 | 172 | **12** | 27,273 | 10.49 | 581 | 0 |
| dcbe12ce | 1,745 | 4,454 | 172 | **5** | 23,022 | 10.30 | 554 | 0 |
| 5c6d6f6b | 2,112 | 7,822 | 174 | **9** | 19,328 | 9.07 | 503 | 0 |
| dcbe12ce | 2,152 | 5,351 | 174 | **15** | 38,391 | 10.21 | 629 | 5 |

**Why the tail is longer than at `a1858023` was not known.** We guessed at changes of leader, but no replica logged a claim in these six runs.
Many late ticks are followed at once by a quick one, such as 6,066 and then 1,902. So statements came out while the earlier tick's marker still waited.
We have since [traced the marker's way](why-a-busy-zone-is-late.md), and found the cause.
