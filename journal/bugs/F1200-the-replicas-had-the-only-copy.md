# F1200: after a handover, the replicas had the only copy of the history

**How it showed.** The second fix of [F911](F911-a-handover-does-not-wait-for-history.md) deleted `TestHistoryOutlastsAHandoverInWhichNobodyStays`, which a1858023 passed. Put back, it failed:
all replicas lose their disks just after a handover in which nobody stays, and no running node has the old certificates. Newcomers need three to five weeks for each year of the log, so that is no short moment.
Nothing told a retired witness's operator to keep its folder.

**Fix.** A hello says up to which number the witness has the whole log, and whether it keeps everything. While over a quarter of the next roster are fetching, the handover waits until over a quarter have all up to a minute before the last approval
(`directory/heirs.go`). So a quarter of liars can neither end that wait nor cause it. The rule of F911 holds beside it. No time-out ends either, and `halden roster abandon-history` ends both.
The witness's guide and its doctor say when a retired folder may go.

**Tried.** A goal that moved with the head. With real processes and 50 statements a second, of which a newcomer fills 16, the handover did not come.

**Cost.** Up to 6 bytes in a hello. A handover in which few stay waits for weeks again, as at a1858023. Witnesses of version 6 do not say what they have, and count as neither.

**Tests.** That test and `TestAFailingRosterWaitsForTheNewcomersUntilTheHistoryIsAbandoned` fail without the fix. `TestWhenAHandoverWaitsForWitnessesToFetchTheHistory` has the bounds.
`TestARebuildTakesTheHistoryFromARetiredWitnesssFolder` plays the way back.

**Not done.** To wait for a single newcomer, as a1858023 did for ten minutes after its last progress. Without a time-out, one liar could then hold up every handover of a roster with limits.

**Still open.** A handover does not wait for the next witnesses if at most a quarter of them are fetching the history, as when most have limits. If no witness that stays has it, the replicas have the only running copy until those few have fetched it.
Retired witnesses go on serving it over HTTP, but no node fetches it from them. `TestBugHistoryOutlastsAHandoverToOneKeeper` shows it.
