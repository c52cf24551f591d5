# A trace of the handover

With 2,000 processes, the run `handover` is [late, and does not end](the-ninth-results.md#with-the-recorder). We traced one run at 8ebfa58f.
**Nothing is fixed, and only one cause is measured.** [F550](bugs/F550-less-room-on-a-crowded-machine.md) stays open.

The run had the recorder, 32 cores to itself and `perf` at 49 Hz. The host took at most 1% while it was played. The recorder's record was not checked.
39 of 70 ticks were late, from the 17th on. The p50 was 3,339 ms and the worst 7,718. So the trouble need not begin at 55 s.

| s | approvals sent, with repeats | taken | confirmed | told "not yet safe" |
| --: | --: | --: | --: | --: |
| 4 | 142 | 132 | 42 | 0 |
| 17 | 416 | 406 | 99 | 134 |
| 33 | 991 | 693 | 99 | 560 |
| 47 | 1,470 | 879 | 99 | 971 |
| 61 | 1,859 | 1,141 | 99 | 1,453 |
| 74 | 2,408 | 1,401 | 126 | 1,863 |

**The threshold of approvals was reached only after the run's 70 s.** From 17 s on, under half of those sent added to the count.
No approval was confirmed for 44 s. Besides the leader's two deaths, a leader resigned five times between 21 and 45 s, because it "cannot reach the witnesses".

## Where the cores go

| | cores, in spans of 4 s |
| --- | --: |
| witnesses | 11 to 20 |
| commands, nearly all `halden roster approve` | 2.8 to 10.2 |
| one replica | 0.1 to 1.1 |
| its protocol's goroutine | at most 0.5 |

**An approval costs about 0.2 s of CPU:** 310 s for some 1,470. The lab runs witnesses at the lowest priority, so the commands go first. Witnesses logged 12,211 stalls, the start included.
The command parses a whole roster nine times, since `Roster.Listings` reads the file again at each call. That is 28% of its profile, and the collector has 14%.
Proofs of possession are not the cost: only new keys are checked. No replica's goroutine is full.

By estimate, an approval needs two parses, a pairing and a signature, or 10 to 20 ms. At 35 a second that is under one core.

## Guesses that are not tested

- The commands starve the witnesses, and that makes leaders resign.
- A new leader serves the escrow's pages too slowly. Its fetcher keeps 32 spare blobs, and drops those that only peers want before those that it fetched as a follower.
  Each page that it loads again costs 8 KiB of a budget of 7 MiB a second. That allows 900 a second, for 1,800 witnesses that each want several. [F1840](bugs/F1840-approvals-filled-the-leaders-link.md) tried a separate count for pages in the simulator, with no gain.
- A slow approval is sent to all three replicas, and each walks all its waiting orders at every step. That walk, with its resends, was 8% of the replicas' CPU.

## A run that shows only an overload

An earlier run was on a shared machine, whose host took 49%. All 70 ticks were late, and 3 were published.
Its check found 95 violations: 71 of time, 20 of durability, 2 of full certificates, 1 of a policy and 1 of coverage. The 8 of durability that we read were replicas that answered 503 for 15 to 45 s.
