# F602: a signer says 404 of the tiles and the snapshot of a published statement that it signed

**How it showed.** A tester of the core, at 7fc872c. A witness was cut off between its piece and the certificate of N. `/statement/N` said 503, and `/tile/0/000.p/N`, `/tile/entries/000.p/N` and `/snapshot/N` said 404 (B10).

**Cause.** Those paths went by the head alone.

**Fix.** They work out the last statement that they need, and treat it as every other path treats a number (`readapi.reach`): the node asks others for what it may have signed or knows to be published, and then says 503.

**Cost.** Such a request waits for up to 2 s.

**Tests.** `TestASignerDeniesNoTileAndNoSnapshotOfWhatItSigned` fails without the fix.
