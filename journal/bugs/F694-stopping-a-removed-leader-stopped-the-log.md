# F694: stopping the removed leader of two, as the command said to, stopped the log

**How it showed.** A tester with real processes removed the leader of two replicas, and stopped it the moment that `halden replica remove` had succeeded. The other had no leader for good, and asked for `--rebuild`.

**Cause.** The order is confirmed while the leaver still has its vote. The rest need that vote to take over and to strike it off, unless they are a majority without it.

**Fix.** The answer to a removal waits until that vote is not needed (`NeedsVoteOf` in `authority/replicas.go`, `awaitDeparture` in `writeapi/operate.go`). After 5 s it says instead to keep the replica running, and to repeat the order.

**Cost.** Such a removal takes a change of leader longer, and a second more if it is sent to the leaver, which learns of its departure by the others' silence.

**Tests.** `TestTheLeaderOfTwoCanBeStoppedOnceItsRemovalIsConfirmed` fails without the wait.

**With [one consensus](../one-consensus.md).** No vote is needed, so the leader may be stopped as soon as its removal is confirmed.
