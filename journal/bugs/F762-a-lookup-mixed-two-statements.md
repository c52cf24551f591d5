# F762: `halden lookup` proved a name absent that no statement lacked

**How it showed.** A tester of the clients removed a delegation and added a name under it, in one change. A lookup during that statement said that the name was proved absent, and under no delegation.

**Cause.** `Client.Cover` looked up each parent and wildcard with a head of its own, and nothing tied those to the first answer.

**Fix** ([`cover.go`](../../client/cover.go)). If the heads name different snapshots, it looks up the name once more, and reads the changes up to that head. The result stands if they have left the cover as it was,
and have made no other name a cut, an apex, absent or present. Otherwise it begins again. To ask until all heads agree would not do: in a busy zone behind a cache they may never.

**Cost.** Nothing if the zone holds still. Otherwise one more lookup, and the payloads of the statements between. If the cover itself changes during each of five tries, the lookup fails, and says so.
In Go, `Cover` may now replace the answer that it is given with a later one.

**Tests.** `TestAnAnswerAndItsCoverAreOfOneStatement` and `TestACoverThatNeverHoldsStillIsAnError` failed before and pass now. `TestACoverIsFoundThoughEveryLookupHasAnotherSnapshot` holds the limit.
