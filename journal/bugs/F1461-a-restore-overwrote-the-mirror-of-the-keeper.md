# F1461: a restore could overwrite the mirror of the promise, drafts and orders

**How it showed.** By reading, before any release. A folder was restored while the log stood still, and the witness then admitted a ballot below its promise.

**Cause.** The mirror of the keeper counted only if that of the signing record was ahead. A claim changes no signing record, and a crash after the record had been mended hid the restore too.

**Fix.** Each log of the keeper is merged with its mirror at every start, before the record is saved: the higher promise, the higher orders, and the drafts of both. All three only grow, so a merge needs no flag.

**Tests.** `TestARestoreWithinABootForgetsNothingOfTheKeeper`, `TestARestoreThatTheMirrorCannotMendIsALoss`, `TestAnOperatorsWordOutranksTheMirror`.
