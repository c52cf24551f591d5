# F623: after all keys had changed, a witness whose ledger was deleted found nobody

**How it showed.** A tester of the operator's tools deleted `data/ledger.*`, as `docs/disks.md` says, after the authority and all witnesses had changed their keys. The witness stayed at statement 0.

**Cause.** Only its ledger knew the roster in office, unless the operator had saved a `roster.now`. It began again at the first roster, and listened to none but those keys.

**Fix.** A witness writes the roster in office to `roster.now` when it starts and after each handover, unless that file has a later one. For a replica, whose guide has the file saved with each new key, `docs/disks.md` now says to fetch it.

**Cost.** One file is written after a handover, in the background. If its folder is read-only, the witness warns.

**Tests.** `TestAWitnessFetchesItsLedgerAgainAfterAllKeysHaveChanged` fails without the fix.

**Attack.** A tester found that the shipped unit lets a witness write only in its data folder, so the fix did nothing there. The witness now keeps its own copy in that folder, and starts from the later of the two. The test now removes the one outside, and fails without that.
With the fix undone, that test still passed in three runs of six, since the witness could find the new roster among its batches. It now deletes those too, and then failed in four runs of four. It also looks for the file itself.
