# F1090: the cache served `/evidence` to one reader at a time

**How it showed.** With the origin 150 ms away, monitors that came together timed out.

**Cause.** nginx's lock holds readers for an answer to share, and this one may not be kept.

**Fix.** No lock for that path. Some refusals of one URL still pass one at a time, since they may not be kept either ([F1165](F1165-uncacheable-answers-pass-one-at-a-time.md)).

**Tests.** `TestReadersOfEvidenceDoNotWaitForEachOther`.
