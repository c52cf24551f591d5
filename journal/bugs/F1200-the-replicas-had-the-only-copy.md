# F1200: after a handover, the replicas had the only copy of the history

**How it showed.** The second fix of [F911](F911-a-handover-does-not-wait-for-history.md) deleted `TestHistoryOutlastsAHandoverInWhichNobodyStays`, which a1858023 passed. Put back, it failed:
all replicas lose their disks just after a handover in which nobody stays, and no running node has the old certificates. Newcomers need three to five weeks for each year of the log, so that is no short moment.
Nothing told a retired witness's operator to keep its folder.

**Fix.** A hello says up to which number the witness has the whole log, and whether it keeps everything. The handover waits until over a quarter of the next roster have all up to a minute before the last approval, or else all that may keep everything
(`directory/historyholders.go`). One that has not been heard may. So a quarter of liars cannot end that wait. The rule of F911 holds beside it. No time-out ends either, and `halden roster abandon-history` ends both.
The witness's guide and its doctor say when a retired folder may go.

**Tried.** A goal that moved with the head. With real processes and 50 statements a second, of which a newcomer fills 16, the handover did not come.
And a wait only while over a quarter were fetching, which liars could not cause. It lost the history of a roster with one keeper, which a1858023 had waited for.

**Cost.** Up to 6 bytes in a hello. A handover in which few stay waits for weeks again, as at a1858023. Witnesses of version 6 do not say what they have, and count as neither.
If at most a quarter of the next roster keep everything, one liar or absentee holds the handover up until the operator's order. At a1858023 time-outs ended that wait, and could lose the history. By default everybody keeps everything.

**Tests.** That test, `TestBugHistoryOutlastsAHandoverToOneKeeper`, `TestAHandoverWaitsForTheOnlyNewcomerThatKeepsEverything` and `TestAFailingRosterWaitsForTheNewcomersUntilTheHistoryIsAbandoned` fail without the fix. `TestWhenAHandoverWaitsForWitnessesToFetchTheHistory` has the bounds.
`TestARebuildTakesTheHistoryFromARetiredWitnesssFolder` plays the way back.
