# Storms behind the losses

No storm noticed any of the losses that testers found in 2b0540e1. The storms had the wrong faults, too few kinds of request, and no check of some answers.

## What was missing

- **A parting.** Cuts were between replicas, or from the witnesses. None left a majority of the replicas in touch with each other and with nothing else.
- **Clients on one side.** Every client reached every replica, and repeated its request, which hid a wrong order. Chance alone seldom puts a request on each side of a cut that lasts seconds, so the parted storms aim them.
- **Requests:** a repeated token or proposal, a forced removal, a second change under one key, an add without a TTL.
- **Faults:** full disks and then a restart, one log of a witness put back or deleted, an export and import.
- **Checks:** a change with a 202 follows none that was sent later, a revoked token gets no 202, a replica that has caught up denies no confirmed change, and a sound change is not refused. All write storms now make these.

## Whether they can fail

`TestWriteMutants` takes out each fix, and plays parted storms until one fails for that reason. It has F2006, F2007, F2009, F2010, F2016, F2022, F2024, F2026, F2027, F2028 and F2550.
When first played, the first 6 seeds caught nine of them. F2026 took 16, and F2550 took 22. With no fix taken out, the first 120 found [F2710](bugs/F2710-a-hand-down-outranked-a-renewed-leader.md).

A witness that has lost part of its files is asked whether it has noticed. No client could tell, since the storm must leave a threshold that remember.

| no storm is shown to catch | why |
| --- | --- |
| F2001 to F2005, F2470 to F2473 | They rest on the identities of files, on real keys or on a second log. A folder in memory has one identity for all its files. Storms move witnesses, but import each file once |
| F2008, F2261 | No storm changes the authority's key |
| F2011, F2025 | No storm changes the interval |
| F2012 to F2015, F2452 | No storm has an earlier release |
| F2017 to F2019, F2021, F2023, F2029, F2552 | The mistake was in the HTTP layer or a tool, which the storms only imitate |
| F2020 | The requests are there. No mutant was written |
| F2030 | It needs hundreds of witnesses |
| F2450 | It needs over 65,536 changes, and a copy that comes as its key is forgotten |
| F2451 | Storms remove no replica that would leave under two |

## The excuses

In the 90 ordinary storms, 65 of 3,199 waiting changes are dropped with an excuse.

| excuse | now |
| --- | --- |
| a lost disk | Narrower. Any disk that was lost after a change was sent used to do. The loss must now leave it on no majority, and the excuse ends once most have it again |
| a change that it needed | It is judged by the last zone in which nothing had overtaken it, and only those count as missing that were dropped no later. The old rule went by the last replica to forget it, which may be one that was removed |
| its token | A new leader's word counts before it serves, since it drops the change at once |
| a minority | The newest leader is found by ballot. By term, a hand-down passed for newer than a later claim |
| full disks | New. The log has gone on while most disks took no write, as [the manual](../docs/zones.md#changes) allows. A change that came to full disks is demanded only if it had a 202 |
| the simulator's old disk | A witness that was excused at one number went unchecked at all later ones. It is now held to what its disk has |

The simulator's operators still end sit-outs where more sit out than the threshold can spare. That is F130's and F78's to remove.

## One replica

`--with last_replica` kills all replicas but one for good, and demands that the log goes on. A mutant whose lone replica never claims is caught by seed 2.

## The seeds that once failed

`TestSeedsThatFailed` no longer guards its bugs. Seed 9480909, for one, does not reach the excuse that it was added for. The seeds stay as a sample.
Those about elections went with Raft. These have tests of their own, which were found by name and not played against the old code:

| seed | test |
| --- | --- |
| 30231 | `TestLogSurvivesDroppedPages` |
| 7176, 91169 | `TestAFailedRewriteDoesNotComeBackOverLaterRecords` |
| 42996 | `TestALostLedgerIsFetchedThoughNoPeerIsAhead` |
| 65382 | `TestALateHelloDoesNotUndoALaterOne` |
| 9210279, 9219743 | `TestABatchThatGivesWayToItsOwnStatementIsFetched` |

## Four seeds with no excuse

These storms report a waiting change that is dropped with no excuse. One is a bug. In the other three the check misses an excuse that it means to give, and it has not been mended.

| seed | fails at | what happened |
| --- | --- | --- |
| 4101374 | 0eaf791e | [F2920](bugs/F2920-a-standby-with-a-feed-and-no-plan.md) |
| 4102215 | 0eaf791e | A replica that was cut off led alone for 245 ms, and the log kept its statement. The check looks every 250 ms, and missed that minority. If it looks every 25 ms, the seed passes. Both leaders that inherited nothing had found their plans outrun, which is decided before `legacy.go` is asked |
| 4200508 | 0eaf791e | Both replicas that had the change were down, and the third led. Two unlisted replicas were of its set, so `leadsAMinority` did not count it as one |
| 4101049 | fa524527 | A sole replica restarted during a revocation, went on without that token's change and one that needed it, and was killed 55 ms after it began to lead. The check did not look in between. This was read from the storm's log alone. The seed passes at 0eaf791e |

In 4102215 the replica that led alone had the changes on its own disk, with a plan that a later leader had outrun. The storms excuse any minority, which is more than [the manual](../docs/zones.md#changes) says. That case has no test.
