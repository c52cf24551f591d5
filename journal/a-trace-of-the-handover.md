# A trace of the handover

With 2,000 processes, the run `handover` is [late, and does not end](the-ninth-results.md#with-the-recorder). We traced one run at 8ebfa58f.
**One cause is measured and cut: an approval takes 40 ms of CPU, and took 142. The handover now mostly ends, but as many ticks are late.** [F550](bugs/F550-less-room-on-a-crowded-machine.md) stays open.
[A second trace](#a-second-trace), at fa524527, found the load that was left unexplained here: the next roster itself, which goes to every witness at once.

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

**An approval cost about 0.2 s of CPU:** 310 s for some 1,470. The lab runs witnesses at the lowest priority, so the commands go first. Witnesses logged 12,211 stalls, the start included.
The command parsed a whole roster nine times, since `Roster.Listings` read the file again at each call. That was 28% of its profile, and the collector had 14%.
Proofs of possession are not the cost: only new keys are checked. No replica's goroutine is full.

## A cheaper approval

`go test ./cmd/halden -run '^$' -bench Approve -benchtime 50x` times the whole process against a mock replica, with 2,000 witnesses. `HALDEN` in the environment names another build.
The builds took turns on four cores of a machine that simulations had filled. Each has the changes above it. Times are ms of CPU.

| build | four turns | mean | its own gain |
| --- | --- | --: | --: |
| 699e5a7b | 139.1; 137.6; 150.0; 140.6 | 142 | |
| a roster keeps where its lines begin, so one line is decoded alone, and two are compared as bytes | 65.8; 63.5; 57.9; 62.7 | 62 | 79 |
| a successor takes over the keys of unchanged lines, and a parse sizes its list and map at once | 56.5; 55.8; 58.0; 53.2 | 56 | 7 |
| the command lets its heap reach 16 MB, and so never collects | 36.7; 40.4; 40.7; 42.0 | **40** | 16 |
| not kept: files are read into buffers of their size, and a name's domain is found twice, not three times | 36.0; 39.5; 38.3; 39.6 | 38 | 2 |
| `halden version`, for comparison | 11.8; 10.0; 11.3; 11.6 | 11 | |

The last change gains 4%, and would be a second way to read a file. Earlier single runs, mostly under more load, gave 145; 59 and 76; 64; 39, 47 and 43; and 43, 38 and 37 for the five builds.
Keeping the decoded listings would cost every witness 0.4 MB a roster. The lines' positions cost 8 KB. No check was dropped.

**It misses the roofline by a factor of two.** That was 10 to 20 ms, for two parses, a pairing and a signature. Those now take about 11, but the estimate left out the rest of a process.

| where the 40 ms go, by shares of a profile | ms |
| --- | --: |
| starting and ending the program, as in `halden version` | 11 |
| reading the present roster, with its checked keys | 5.4 |
| parsing the proposed one | 5.0 |
| describing the change, mostly by domains | 3.2 |
| reading the replica's answers | 1.7 |
| reading the witness's keys | 1.6 |
| checking the certificate | 0.8 |
| not attributed, such as threads, the HTTP transport and C code | 11 |

At 35 approvals a second, that is 1.4 cores in place of 5. But the check starts the next approval as soon as one has printed the change, so cheaper approvals may also come faster.

## The run, with cheaper approvals

Each pair of builds took turns on a quiet AMD EPYC of 32 cores, by `checker/promises/check OUT '^larger/handover@2000$'`. The pairs had different machines. Times are in ms.

| build | the handover ended | late ticks of 70 | p50 | worst | a change's p99 | CPU of the whole check, s | violations about full certificates |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 699e5a7b | no; no; no | 12; 9; 12 | 1,328; 759; 800 | 4,812; 13,492; 5,572 | 8,550; 18,546; 10,585 | 3,032; 3,233; 3,030 | 5; 2; 26 |
| ac0ff186: cheaper approvals | yes; yes; yes | 8; 12; 12 | 592; 763; 695 | 8,202; 9,705; 10,941 | 7,267; 9,715; 10,878 | 2,371; 2,558; 2,516 | 1; 1; 1 |
| ac0ff186 again | no; in statement 79; 78 | 25; 12; 13 | 751; 658; 633 | 8,945; 6,987; 7,745 | 20,023; 12,217; 9,261 | 2,852; 2,661; 2,597 | 4; 37; 12 |
| 7f64aa8c: [pages count apart](#the-leader-refuses-pages-that-it-has) | in 70; 63; 64 | 25; 8; 17 | 939; 664; 753 | 11,086; 10,745; 10,266 | 12,755; 11,245; 16,558 | 2,602; 2,440; 2,449 | 4; 0; 1 |

No run broke a promise of safety or durability. Cheaper approvals save 17% of all CPU, and no late tick. The worst tick was worse in two turns of three.

**The aim of 2 s is missed, and the limit is this machine.** Late ticks now begin at 41 to 49 s. In the second pair, the cores were 63 to 87% busy before that, and mostly 80 to 90% afterwards. Up to a third of their time then went to waiting for the one disk.
The kernel had 20 to 48%. Witnesses logged 6,500 to 9,600 stalls, and the emulator itself was 58 to 1,221 ms late at p99.
At 8 to 9 ms a statement, 1,800 witnesses alone need 15 cores, before the emulator, the recorder and 100 restarts every ten seconds. What adds the last load at about 45 s was not profiled.

## The leader refuses pages that it has

Its fetcher keeps 32 spare blobs, and drops those that only peers want before those that it fetched itself.
Each page of the escrow that it loads again costs 8 KiB of a budget of 7 MiB a second. That allows 900 a second, and other witnesses are told that it lacks the page.
[F1840](bugs/F1840-approvals-filled-the-leaders-link.md) tried a separate count for pages, with no gain.

We simulated the scenario `handover` with 2,000 witnesses, no approvals, and four new tokens a second for 60 s. The simulator was patched to add the tokens.
In each pair, the second run gives 32 places of their own to blobs of up to 32 KiB that only peers want, and drops the least recently used. Times are in ms.

| seed | requests refused, of about 190,000 | an order's p50 | its worst | the slowest escrow | a tick's p50 |
| --: | --: | --: | --: | --: | --: |
| 41 | 66,332; 0 | 3,976; 2,580 | 7,951; 6,074 | 3,895; 1,786 | 359; 366 |
| 42 | 41,698; 2 | 3,310; 2,802 | 6,611; 6,040 | 3,774; 2,809 | 358; 362 |
| 43 | 36,629; 0 | 3,371; 2,638 | 6,913; 5,869 | 2,940; 2,133 | 354; 357 |

Orders are 15 to 35% faster at the median. No tick was late, and the worst did not move. With seed 41 the busiest replica sent a third more, for 35 escrows in place of 24.
With processes the handover came about ten statements sooner, and 8% of the CPU was saved. But no fewer ticks were late, and the worst was worse in all three turns, perhaps because the handover then falls among the 70 that count.
Ticks come first, so **that change is only in the history,** as 7f64aa8c.

## Guesses that are not tested

- The commands starve the witnesses, and that makes leaders resign.
- A slow approval is sent to all three replicas, and each walks all its waiting orders at every step. That walk, with its resends, was 8% of the replicas' CPU.

## A run that shows only an overload

An earlier run was on a shared machine, whose host took 49%. All 70 ticks were late, and 3 were published.
Its check found 95 violations: 71 of time, 20 of durability, 2 of full certificates, 1 of a policy and 1 of coverage. The 8 of durability that we read were replicas that answered 503 for 15 to 45 s.

**The other twelve cannot be read any more.** The check prints only the first eight of each promise, and the record is in no commit and in none of the files that were kept.
The checker's code at 8ebfa58f narrows them down, since it prints in the order of its checks.

| check, in that order | its verdicts of durability | among the twelve? |
| --- | --- | --- |
| the replay, the lab's reads, the recorder's answers | a published statement could not be fetched after the run | no: it would have been among the eight |
| `checkServing` | 503 for over 15 s, counted anew for each server and path, and after every 15 s; or 404 for a published statement | the eight are of the first kind |
| pruning, and full disks | | no: the scenario has neither |
| the followers' certificates | one lies beyond the log that could be fetched | possible |
| `checkChanges` | a good change refused, a bad one taken, a wrong receipt, a change published twice or altered, or "is lost" | possible |

"Is lost" needs eleven later statements, and the 70 s had three. After them it could also be said of a change with an early receipt that was still waiting when the lab gave up.
More of the 503s are the likeliest: three replicas that refuse three paths for over 45 s can give 27. That is a guess. **A loss in that run is neither shown nor ruled out.**

## A second trace

A model that wrote none of the code traced two plays of `checker/promises/check OUT '^larger/handover@2000$'` at fa524527, and read every violation of both. **None is of safety or durability, and it found no wrong decision.** Nothing was changed, so there is no cost.

| | on 32 cores, otherwise nearly idle | on 16, at first beside a small build |
| --- | --- | --- |
| late ticks of 70 | 3, at 58 to 60 s | 56, from 5 s on |
| p50 and worst, in ms | 647; 3,766 | 3,980; 12,645 |
| full certificates that came late | 3 | 10 |
| witnesses left out of four in a row | 0 | 52 |
| the handover | not before the run ended, at 74 s | statement 78, at 98 s |
| witnesses' stalls after time 0 | 5,614, up to 3.3 s | 15,666, up to 19 s |

The lab's "21 violations" in the second are 20 of the late ticks, and a line that says that there are more.

### The last load is the roster

At the 1,400th approval the leader offers the next roster to the witnesses, as it does any batch. It has 525 KB, and each witness receives it with half as much parity, forwards its share, checks it and syncs it.
The simulator plays no approvals in a scenario, so [a patch](a-trace-of-the-handover.patch) adds them, at 27 a second:

    APPROVALS=27 go run ./cmd/halden-lab simulate checker/scenarios/handover.json --data DATA --duration 80 --out OUT

| the second that ends at | packets | MB that witnesses send | cores that they use | the handover |
| --- | --: | --: | --: | --- |
| 1 to 52 s, the mean | 70,000 | 48 | 7 | waits for approvals |
| 53 s | 231,000 | 241 | 12 | has 1,404, and waits for the witnesses to fetch the roster |
| 54 s | **1,358,000** | **1,628** | **58** | the same |
| 55 s | 163,000 | 119 | 25 | the same |
| 56 to 58 s | 57,000 to 68,000 | 27 to 48 | 7 | waits for the orders, and is drafted |
| 59 s | 425,000 | 198 | 32 | is published, and the leader claims again |

| simulated, once each | late ticks of 80 | p50 and worst, in ms | from the threshold to the handover |
| --- | --: | --- | --: |
| a core for each witness | 0 | 387; 1,287 | 6 s |
| `--cores 16` for them all | 0 | 495; 2,104 | 12 s |

**With a core each, the busiest second costs a witness 34 ms and 1 MB, and no tick is late.** One machine is asked for twenty times its usual packets and 58 cores.
That leaves out the emulator and the shared disk, and the simulator charges 4.2 ms a statement where the processes took 7.7. So even with shared cores it shows only the direction.

### The quiet run

Replicas do not log approvals. Their times come from the order of the commands' output, and from the recorder's tokens, which become safe in the same writes.

| s | what happened |
| --- | --- |
| to 53 | Each statement is served within 0.9 s of its stamp, through two deaths of the leader and 500 restarts |
| 52.3 | 1,723 commands have begun, at most 354 of them repeats, and 50 more begin each second. So the 1,400th approval comes at about 53 s |
| 54 to 56 | 903 witnesses log a stall, of up to 2.9 s, though no fault falls here. No statement is served from 53.6 to 56.2 s |
| 58.1 | 100 witnesses start again, as they do every ten seconds. By 62 s, 738 stalls are logged, and two replicas stall for 0.39 s at the same moment |
| 62.0 | The leader has had no threshold for statement 70 for 1.5 s, and resigns since it "cannot reach the witnesses". Its successor serves that statement 0.6 s later, and no later tick is late |
| 68.9 and 73.6 | The successor's first and second writes of the orders are safe |

The emulator was 113 ms late at p99 and 30,176 packets met full sockets. Its figures have no times.

- **The three late ticks** are those that the roster's burst and the restarts met together.
- **The three late full certificates,** 67 to 69, were still open when the leader resigned. A successor must search for such, and it served them 5.2 to 7.8 s after their statements. They were served from then on.
- **"The record lacks handovers"** is true: the run ended first. The threshold came 20 s before its end. The new leader then had to offer the roster again and have its own orders kept, and each write of those took about 5 s or more.
  Replicas do not log what a handover waits for, so that it waited for the second write is inferred from the code and the simulation.
- **The recorder's silence of 3.6 s** began 11.9 s before time 0, in the set-up. During the run none was over 0.45 s, in either play.

The runs with cheaper approvals were late from 41 to 49 s on, and handed over in statements 63 to 79. That fits the same cause, but their records are gone.

### The starved run

The lab's "49% busy" is of the whole machine of 32 cores: 15.7, where the run had 16. The witnesses took 6.5 ms a statement, so at one a second 1,800 need 11.7 cores. They run only when nothing else wants to, and 3,555 approving commands did.
They logged stalls in every second from 0 to 109. The recorder's median answer from a witness took 100 to 300 ms in most spans of 2 s, against 1 to 7 ms in the quiet run.

- **The late ticks.** A round took 1 to 2.5 s with no change of leader, and longer at the two deaths. The lead moved once without a fault, at 33 s, just after two replicas had stalled for 0.53 s together. It did not pass round.
- **The ten late full certificates** are 35 to 39, which were open at that move and at the leader's death 2 s later, and 58 to 62, under a steady leader. All came.
- **The 52 witnesses that were left out** did sign. 41 logged a stall of 2 to 13 s during those statements. The other 11 had logged one in the 10 s before, and a node logs at most one in 10 s.
- All 646 refusals to sign were of stamps that had grown stale. The backlog of 178 changes drained, and none was lost.

### What is left

The window of a batch follows the witnesses' links, and does not know that they share processors. A slower offer would spare one machine, and delay every batch on separate ones. That was not tried.
The handover among 2,000 has never been played on separate machines, so that it is on time there rests on the simulator.
