# The tests on a starved machine

No test of `go test ./...` may depend on the machine's speed. Passing on two cores does not show that, and neither did reading every sleep and
timeout. So we ran the packages that use real time on one core, beside busy loops: three of those for all but `deploy`, and for `deploy` two, with eight of its tests at once.

All passed but one. In `TestAWitnessThatKeepsLittle`, which has a tick every 10 ms, a restarted witness answered "catching up" for the whole 90 s.

## It was the node, and not the test

Our first guess was that the test asked too much of the machine. But the log went on, at about 20 statements a second, and the witness never said that it had heard
from its sample. With the same load made by hand, its peers logged stalls of 10 to 14 s.

The driver calls `Wake` after at most 128 messages, "so that timers are served under a flood". That counted only witnesses' messages. Before each of those it took
all that the replicas had sent, up to 128 more. A witness that cannot keep up with its leader always has that queue full. So it took up to 16,513 messages between two
calls of `Wake`, and heard one witness for every 128 of the leader's, among them the questions of a peer that was starting.

Now every message counts towards the 128, and replicas get at most 16 in a row. A node that keeps up rarely has 16 waiting, so it behaves as before.

| eight restarts of a witness, on a third of a core | before | after |
| --- | --- | --- |
| until it has heard from its sample | 2.6 to 9.8 s | 0.1 to 3.9 s |
| the longest stall of a witness | 9.2 s | 1.4 s |

The test is unchanged, and passed twice of twice under the same two busy loops. The simulator could not have found this: it has a driver of its own.

To repeat it, on a core that nothing else uses:

```sh
taskset -c 0 bash -c 'for i in 1 2; do (while :; do :; done) & done; go test -count=1 -timeout 25m -parallel 8 ./e2e; kill $(jobs -p)'
```

## Whole runs, on two cores and on four

These are all of `go test -count=1 ./...`, with the packages of `.ci/packages` installed, on a machine whose other cores were busy.

| commit | cores | passed | seconds |
| --- | --: | --- | --- |
| 3b353b2 | 2 | **5 of 6** | 440 to 530 |
| 4666d10 | 4 | 1 of 1 | 194 |
| 76c1b03 | 2 | 6 of 6 | 360 to 382 |
| b3f957d | 2 | 3 of 3 | 371 to 377 |
| 63fdb3c | 2 | 1 of 1 | 398 |
| 63fdb3c | 4 | **0 of 1** | 211 |
| 1871e8a, with the last two fixes below | 4 | 1 of 1 | 196 |
| bd87aa3, side by side on a busy machine | 2 | 5 of 5 | 426 to 431 |

One more on two cores was stopped after three minutes, to free the machine. Both failures were in the scripts of `cmd/halden`, and repeating the second showed a third fault. None was the product's.

| script | what happened | now |
| --- | --- | --- |
| `reading` | The machine stood still for about 90 s. The script's log does not tick, so its head was then stale | Its commands allow an hour. The two that test staleness are unchanged |
| `byhand` | It stopped a stranger as soon as the replica had counted two refusals, which can be before she has read one | It waits for her warning too |
| any that starts nodes | Their ports were from the range that the system hands out, so another socket could get one first. With 24 copies of `byhand` at once, 11 runs of 288 failed | They take ports as the tests of `deploy` do: 0 of 288 |

Other tests also publish a head and then read it by the real clock, so a pause of over a minute at the wrong moment could still fail one.

## Rare failures, hunted on three cores

Three of five runs of CI had failed, each in another test. So the tests that use real time were read, and repeated on three busy cores.

Eight packages passed 30,490 runs of 298 tests, with `-short`. All that failed was in `deploy`:

| test | failed | cause | fix |
| --- | --- | --- | --- |
| `TestWhatAnEarlierCommitKnewOfAForkIsKept` | 2 of 2 | Version 5 serves evidence before it saves it, and was killed in between | The test waits for the files |
| `TestAWitnessFetchesItsLedgerAgainAfterAllKeysHaveChanged` | 1 of 5 | Two approvals sufficed, and the third came after the handover | Two approve |
| `TestARandomHistoryOfVersionsAndChangesByHand` | 1 of 8 | An order was not safe after 10 s, and the log stalled too. Probably the witnesses starved: `halden dev` ran even four at a low priority. 288 further orders took at most 843 ms | Only a crowd gives way, as in the lab. The test is unchanged |

Reading found three more, none of which was seen to fail. Unbound drew the ports of its questions from those that tests had been promised. Two tests asked a replica once, after they had waited for another node. The wait for a process to end had no bound.

The lab's `smoke` had late ticks in 3 of 7 runs on those cores. CI plays it on a quiet machine.
