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
- **Ports.** A test process keeps each of `testport`'s 2,400 ports that it has drawn. So [`.ci/exec-test`](../.ci/exec-test) never runs a package twice at once.

**Not chosen.** A network namespace for each run of `deploy` would let both run at once. But those tests build earlier commits, which may need modules, and twice the networks would share one disk. Fewer seeds would lose checks.

**What is left.** The models' largest search takes one core for ten minutes, and the steps that run alone follow it.
