# F5381: `check` accused a server whose referral was full

**Found by** a model testing the fixes for owners, and by the model that made the fix. It came with that of [F5063](F5063-check-said-that-all-agree.md).

**How it shows.** A referral with 13 dual-stack servers and signed DS records is over 1,232 bytes. Stock NSD and BIND leave an address out, and `halden check` exited with 2.

**Cause.** It demanded all glue within the delegation unless the reply had TC. Of the three stock servers, only Knot sets that.

**Fix.** Glue counts as lost only if all that is missing would have fitted, or if the referral has none. To ask again over TCP would have let a server lie over UDP alone.

**Cost.** A server that pads a referral can withhold some of the true glue unnoticed, but not all of it.

**Tests.** `TestGlueThatDoesNotFitIsNotLost`.
