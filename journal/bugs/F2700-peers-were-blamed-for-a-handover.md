# F2700: a node that catches up blamed its peers for a handover

**Found by** `TestReplayWithBatchesAndHandovers`, once the test world delivered bursts.

**How it showed.** A witness replayed 90 statements with two handovers among them. Every peer was honest, yet it turned to a replica, in 20 runs of 20.

**Cause.** It asks for several runs at once, and cannot verify those beyond a handover that it has not applied. Each such answer gave its sender a strike and a rest, and was asked for again at once, until no witness was left.

**Fix.** Such a run waits until the roster has changed. If it becomes the next under the same roster, its sender has lied, and is shunned, and all runs that wait are asked for again. A model that read the fix showed the need for that last step: without it one liar made 30 busy statements take 5.6 s in place of 0.5. To count the tries anew at each handover was tried first: 18 of 20 runs still asked a replica.

**Tests.** That one, `TestAFalseHandoverCostsOneRoundTrip` and `TestFalseHandoversDoNotMakeReplaySerial`.
