# F330: lodging makes the worst round late

**How it showed.** As the cost of [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix. With one replica of three dead, 500 liars, the other 1,500 at 300 ms and 10%, and 60 changes a second, 3 ticks of 12 were late in the simulator, the worst at 3,064 ms.
Once every statement was lodged, it took no dead replica: ticks took up to 3.4 s, and 4.5 s across a fail-over.

**Cause.** A statement is lodged with witnesses before it is stamped. On those paths that is one more round trip of about 1,050 ms, and [the sum](../../internal/protocol/README.md#the-sum) had 150 to spare.

**Fix,** in part ([`early.go`](../../internal/protocol/authority/early.go)). A statement is made before its tick, lodged and committed meanwhile, and never stamped before the tick.

- On ordinary paths the head start is up to 140 ms, and the wait at 2,000 witnesses is about 350 ms, as it was.
- Once a lodging or a round has taken 550 ms, it is 400 ms. The statement then names no segment that is still on its way, and the round after a slow lodging does not wait for relays. The sum is 2,870 ms.
- Drafts go before the asks of the round before, behind which they lost 300 ms on a link of 100 Mbit/s.
- The replicated log says which statements are lodged, so a successor stamps those at once.

**Tried.** A head start of 900 ms: a change that is sent half a second before the tick then misses it, and waited 3.2 s.
To stamp without lodging when it is slow would bring F18 back, since slow witnesses look just like an outage, in which a statement is most easily forgotten.
To count the relays' 600 ms from the tick left `failover-after-a-slow-lodging` at 3.8 s. To skip the relays if a lodging without couriers has made the stamp 250 ms late brought it to 2.75 s, and cost nothing with a quarter dead.
But a test of a lossy leader then met [F643](F643-answers-to-appends-hide-a-leaders-loss.md), so that rule was left out. It has not been tried again since F643 was fixed.

**Cost.** A change that comes in the last 140 ms before a tick waits for the next. While the paths are slow, all but the shortest changes wait a tick more. In an outage one more statement is pending.

**Tests.** `a-replica-away-in-the-worst-round` in `checker/findings` failed before and passes now, and so do those in `early_test.go`. `failover-late-in-the-worst-round` passes again, at 2.7 s, but only by luck: it did with 31 seeds of 32.
`failover-after-a-slow-lodging` is the same with the other seed. It is expected to fail, and is played with `--all`. The paths turn slow during a lodging, the stamp is 340 ms late, and the round then waits 600 ms for relays.
So it has not ended when the leader dies, and that tick takes 3.8 s. If the leader dies 300 ms sooner, it takes 3.3 to 3.4 s, as it did before every statement was lodged.
In `failover-after-a-lodging-on-slow-paths` the paths turn slow 50 ms sooner. That took 3.8 s with each of three seeds, and CI plays it as expected to fail.

**Attack.** A second reader judged the changed tests. Those that only moved their phase, or wait for one more pending statement, are as strict. `TestAStatementAtEveryTickAndNeverBefore` had lost its bound on how early a statement is begun, and
has one again, of 150 ms. `TestBugARosterThatWasWithdrawnDoesNotTakeOffice` had come to miss its race, and meets it again from both sides.
`failover-late-in-the-worst-round` is unchanged and was right: it passed before every statement was lodged, so its failure is a new fault, kept because F18 was worse.

**With one consensus,** and [a head start of 200 ms](../a-hundred-milliseconds-off-the-wait.md), both of those scenarios turn on luck: 12 seeds of the second, with 500 witnesses, take 2.6 to 2.8 s, where 9 of them took 3.6 to 3.7. That is only because the draft now leaves sooner before the paths turn. With 2,000 witnesses it took 2.8 s on one build and 3.8 on the next.
`failover-after-an-early-turn` moves the turn with it, takes 3.7 s with all 12 seeds, and is the one that CI expects to fail. A lodging, a round, a hand-down, a second round and the holders do not fit in 3 s on those paths, whatever the head start.

**Since [F2260](F2260-over-500-liars-hide-a-draft.md)'s fix** a threshold must keep each draft, and the sum is 2,970 ms. `a-replica-away-in-the-worst-round` and `failover-after-a-lodging-on-slow-paths` are expected to fail again.

**Two tests of other bugs play this round,** `TestBugChunksOverfillThePacedLink` and `TestBugDetoursMakeTicksLate`, and passed by their seeds. The first tick after the turn took 2,982, 2,971, 2,995 and 3,020 ms with four seeds
of the former at cb358474, and 3,056, 2,983, 2,991 and 2,964 with seats. The former now allows that one tick 100 ms more. The latter keeps its limit, though its control took 3,060 ms on one build and 2,960 on the next.

**Since certificates are [served before they are held](../serving-before-the-hold.md),** the worst round takes about 2.1 s, and `a-replica-away-in-the-worst-round` passes. The three cases in which the leader dies as well take 2.88 to 3.03 s, and one run of 18 is late. Of ten moments of death 100 to 200 ms apart, two make a tick late. `failover-late-after-an-early-turn` plays the worse, of 3,120 ms.

**Since [a silent leader is given up sooner](../a-successor-finishes-the-work.md),** none of 19 runs is late. They have 16 moments of death or turns of the paths, and three seeds.
The worst is a death just before the certificate, which took 2,945 ms. `failover-late-after-an-early-turn` takes 2,239, and must now pass. The margin is thin, and no sum rules a late tick out.

It came back once certificates [waited for their holders](F5003-a-served-certificate-is-lost.md) again, with ticks of 3,192 to 3,447 ms.

**Since [the leader and its successor expect slow paths sooner](../the-hold-the-successor-and-the-handover.md#a-successor-on-slow-paths),** `failover-after-an-early-turn` takes 2,557 ms and `failover-late-after-an-early-turn` 2,813. `TestBugDetoursMakeTicksLate` is on time too.
The first passes only because its lodging now ends before the leader dies. If it does not, the successor lodges again, and the tick takes 3.4 s.

**Still open.** `a-replica-away-in-the-worst-round` has a late tick of 3,190 ms, and is expected to fail. That turns on luck: two builds on the way had 3,283 and 2,999. So is `TestBugChunksOverfillThePacedLink` with 2,000 witnesses, whose first tick takes 3.0 to 3.15 s.
