# CI in lanes

**The problem.** `.ci/run` took 33 minutes on 32 idle cores, and stopped at its first failure, so each repair cost another run. The aim is 20 minutes with the same checks.

**Where the time went.** No log of a whole run was at hand. These were measured one by one, on a busy machine.

| what | time | why |
| --- | --- | --- |
| twelve tests of `deploy` | about 6 minutes, in each of two runs | they mostly wait, and ran one after another before any other test of the package began |
| the first tests of the authority | 2 minutes | their subtests were parallel and they were not, so each waited for its slowest subtest. `lab/sim` had the same fault |
| `TestBugBusyReplicasAreNeverLate` | 3 minutes of one core | 200 seeds in one loop |
| the script | | static checks, tests, runs of 2,000 and findings ran in series, and each ended with most cores idle |

**The decision.** All that does not judge real time runs in five lanes from the start. The benchmarks with limits and the lab follow, one at a time. Every step runs whatever the others do, and the last lines give each step's verdict, start, end and CPU time.
Three limits shape the lanes.

- **Cores.** Tests of real processes have time-outs. So the packages that only simulate, the models and the simulated findings run under `nice`. Before, they competed as equals.
- **Memory.** A simulation of 2,000 witnesses takes 1 to 4 GB, and the authority's tests up to 24. So the findings follow the runs of 2,000, and the authority's run under the race detector follows its plain one.
- **Ports.** A test process keeps each of `testport`'s ports that it has drawn. So `.ci/exec-test` never runs a package twice at once.

**Not chosen.** A network namespace for each run of `deploy` would let both run at once. But those tests build earlier commits, which may need modules, and twice the networks would share one disk. Fewer seeds would lose checks.

## From 23 minutes towards 18

Two whole runs took 1,386 and 1,432 s. The lanes took 1,090 to 1,135 s for 25,500 s of CPU, which 32 cores could do in 800. The steps that judge real time took 300 s more.
No test, seed or limit is gone. The changes were measured one by one on a busy machine, and their sum is an estimate.

| change | why | gain |
| --- | --- | --- |
| About 60 tests call `t.Parallel` | Their subtests were parallel and they were not, so each kept its package waiting, at a low priority | Not measured alone. The authority's tests ended 590 s after their start, and `race-simulated` waited for them |
| `race-simulated` follows the static checks | It began at 637 s and kept 14 cores busy | It begins at about 210 s |
| `race-store` is a lane | The ledger took 490 s under the race detector, and began at 330 s | It begins at once |
| `union-and-strays` has a core of its own | Its 66 million states take 7 µs each. Under `nice` it ended at 1,087 s, the last of all | It should end by 550 s |
| The race detector skips `edwards25519` and `time` | They compute on copies. A shared time is still watched where the caller reads it | 15 of the authority's tests: 95 s of CPU before, 81 with the first, 63 with both |
| The upgrade runs beside the lab's benchmarks and the smoke test | Each needs a few cores | About 90 s |

That should give about 820 s for the lanes and 210 s for the rest.

**What failed.** Under the race detector, `GOGC=400` saved 2% and leaving out `checkptr` nothing. With half of a busy machine's cores, the crowd behind nginx fell back on `/head` and failed, so it still runs alone.

**What is left.** The lanes are now bound by CPU. The race detector takes a third of it, mostly for tests that have one goroutine, and makes those 10 to 25 times dearer.
The runs of 2,000 witnesses took 46 s each alone, and 115 to 142 s with five sharing 5 GB, so more memory would shorten them.

## The race detector crashed

**The problem.** One whole run failed because the tests of `internal/dns/primary` died in native code. Only the registers were shown. The same build has the race detector's `SlotLock` at that address, reading a null slot,
and one of four runs of `TestRandomHistoriesOfTwoServers` crashed at the same instruction. It is [Go's issue 78156](https://go.dev/issue/78156): all timers of a `synctest` bubble run as one thread of the detector,
though any goroutine that uses an expired timer runs it. Eight goroutines that loop on `<-time.After(0)` crashed in 10 runs of 10.

| option | verdict |
| --- | --- |
| One processor during a bubble, as the write client's tests had | The setting is the whole process's, so it slows the parallel tests beside it, and one bubble's end undoes it for another. Each new test must remember it |
| Leave the tests of virtual time out | It loses what the detector is for |
| Build with a copy of `runtime/time.go` in which such a timer runs as its processor's thread, as a real timer does | Chosen, in [`.ci/race`](../.ci/race). It is three lines, and covers every package on all processors. The loop passed 10 runs of 10 |

The step `race-timers` runs such a loop. A failed run now ends with [the lines that say why](../.ci/key-lines), since the head of this crash had been lost.

## Rare failures

We repeated the tests that use real processes or time while the machine had a load of 250 to 800: five times plainly, and three times under the race detector.

| what failed | why | now |
| --- | --- | --- |
| The light resolver's 48 MiB | [F3840](bugs/F3840-a-starved-light-resolver-outgrew-its-memory.md) | Fixed in the product |
| The guard's stories with Unbound | It drops a question after 1.9 s, and the mock servers hung up after 2 s | Both wait as long as the others. The tests of `setup` keep Unbound's default |
| A guard that was started again found its port taken | A child of the killed one had not yet ended | The test waits for the children |
| Two orders were "not yet safe" | Witnesses stalled for seconds | The tests repeat such an order, as the command asks |
| Knot did not start again | Another process had the number in its old file | The file is removed |
| A monitor seemed to miss a change | It had also named a replica that was catching up, so the test ran it again, and it reports a change once | The test takes the first report |
| A closing log, the front's TLS, the transport's room, the archive's head | Each test took for granted that something happens within 1 to 60 s | They no longer do |

The end-to-end tests had about 2,400 descriptors open, and `testport` had 2,400 ports, after which it would have looped for good. It now has 5,300, and fails if they run out.

**What is left.** In one run nodes stalled for up to 13 s, and nine tests of networks and DNS servers failed, as far as their logs show by time-outs. So did two tests of the transport, and one of BIND's readiness, in other runs.
We did not change those. Instead `.ci/exec-test` gives three such packages a session each, among which Linux shares the cores first. What that gains has not been measured.
A negative `nice` would not do, since `halden dev` sets its witnesses to 10.

**A wrong guess.** A log seemed to stall after a fail-over, in 13 runs of 200. In exactly those, witnesses were paused when the shell that had started the test in the background ended, and a paused process then dies of SIGHUP.

`TestAParentsNSEC3RecordDoesNotStayToDenyANameOfTheZone` failed 3 runs of 96 with Knot Resolver. Its mock denies every name, also the parent's own server, for whose IPv6 address that resolver probably asks now and then. With that server's name in the root, 192 of 192 passed.

## Real processes get the machine to themselves

**The problem.** Three whole runs of four failed, each in tests that fail only now and then. In the last, five tests of two packages failed together, and their nodes logged stalls of up to 10 s.
A model that played pauses against those tests found that one of 5 to 12 s fails four of them, and one of 40 s the fifth. The tests wait 90 s, but nginx, Knot, the resolvers and Halden's own commands give up after 1 to 30 s.
Neither `nice` nor a session of their own protects them from a disk or from memory that the other lanes have filled. One of the failures was a bug of the product, [F5013](bugs/F5013-a-restore-was-declared-for-a-mount-point-with-a-seat.md).

| option | verdict |
| --- | --- |
| Longer time-outs, or a second try | No. Those are the tests' limits, and some are the product's |
| All of the tests' folders in memory | No. Halden's syncs would become free |
| Three phases: what only computes, then real processes one step at a time, then what judges real time | Chosen. It costs about ten minutes. `.ci/exec-test` is gone, with its lock and its sessions |

The second phase begins with the README's `go test ./...`, so no package can fall between two lists. Go's cache of results is emptied at the start, and has the first phase's packages by then.
For memory, Spin runs 8 searches at once where it ran 32, and the steps that take tens of gigabytes share three lanes.
The mock NSDs keep their mapped file of counters in memory, since a question could wait for the disk there. `TestFollowingKnot` has Knot repeat a NOTIFY that it has given up.

A pause of the host itself can still fail a run. So [`.ci/stalls`](../.ci/stalls) notes each second how long tasks have waited for the disk, for memory and for processors, and a failed step is printed with its five worst seconds.

A wrapper around `synctest.Test` in every package was proposed against the race detector's crash. It was not taken: `.ci/race` already covers every package, with no call for a new test to remember.

`TestBINDGetsADifferenceAfterARestart` failed once, with "BIND refused a difference". Its set-up restarted the resolver without waiting for BIND's first transfer, and BIND logs a transfer that is cut short in the same words.
With 20,000 names and a random delay before that restart, 12 runs of 100 failed so. The test now waits for the first transfer, and none of 100 did.
