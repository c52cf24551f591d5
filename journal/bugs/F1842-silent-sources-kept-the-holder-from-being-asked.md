# F1842: silent sources kept the only holder from being asked

**How it showed.** Once [F1841](F1841-a-short-answer-halved-the-filling.md)'s fix had moved its timing, `TestARebuildFindsTheOneWitnessThatKeepsTheHour` saw a repeated change published twice.
The replica had lost its disk, and one witness of 60 still had an old batch. The last 14 chunks never came. After 30 s the replica took that statement as pruned everywhere, and went on without the keys before it.

**Cause.** Sources that had let a node down were asked in a fixed order. A chunk goes to another source after 400 ms, and a silent one is free again after 2.3 s. So six silent sources passed a chunk among themselves for ever, once the holder behind them had missed one answer.
Any download could stall in that way, and liars could bring it about.

**Fix.** Among such sources, the one that has waited longest is asked first. To prefer those that had ever sent a chunk passed the test too, but a liar can send one.

**Tests.** That test, and `TestSilentSourcesCannotKeepOneThatHasFailedOnceFromBeingAsked`, fail without the fix.
