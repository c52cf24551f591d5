# F914: after a rebuild, new full certificates waited for old ones

**How it showed.** A tester of the guides saw `/full/checkpoint` say 503 for over 30 s after a rebuild or a restore, at 8 statements a second. At 33 a second and 2,500 statements it did so for over 50 s. At one a second the simulated network did not show it.

**Cause.** What a search finds shares three queues with the new ones. The leader offered the oldest to the others first, those dropped the newest when too many waited, and a search could fill all of the leader's room.

**Fix.** The leader offers the newest first. A replica drops the lowest, unless its ledger has yet to reach the highest. A search leaves room for 64.

**Cost.** Old ones come back no sooner, and may come a little later.

**Tests.** `TestNewFullCertificatesDoNotWaitForOldOnes` fails without the fix.
