# A first run of the tests

**The problem.** `go test ./...` is the README's second command. It took over six minutes of a machine with 32 cores. The aim is five minutes on four, with the build.

**Where the time went.** Each test outside `deploy` ran in a process of its own, on a busy machine, and was stopped after 7 s of CPU.

| leave out those of over | tests left out | CPU of the rest, s |
| --- | --: | --: |
| 6 s | 112 | 950 |
| 3 s | 192 | 605 |
| **2 s** | 251 | 462 |
| 1 s | 368 | 296 |

We tried 3 s first. With a few seeds of each storm and without cgo, that took 744 s of CPU before `deploy` and the build, which left no room. The tests of `deploy` mostly wait, so there the line is at 7 s by the clock.

**The switch.** `-short` would have had to be typed, and it already means "not under the race detector". A flag must be defined in every package, or `go test ./... -long` fails. So it is a variable, `HALDEN_LONG`.
`-run` turns it on too, so every command that names a test does what it did before. With `CI=true` and without the variable a long test fails, so none can drop out unseen.

The storms of the authority, the simulator, the ledger and the pages stay in, with their first few seeds. Nothing stops a new slow test from going unmarked.
