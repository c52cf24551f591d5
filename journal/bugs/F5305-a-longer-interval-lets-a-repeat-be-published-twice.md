# F5305: after the interval is made longer, an old repeat is published a second time

**Found by** a model testing the core.

**How it shows.** A log has had over 65,536 changes since one was published. The replicas are restarted with an interval of 2 s in place of 200 ms. That change is repeated over ten minutes after its first copy, with a true `Halden-First-Sent`. It is published again, and undoes any later change to its names. It should get its first receipt, or 503.

**Cause.** `remembersKeys` and the leader's dating of a first copy count past statements by the present interval. The index of receipts goes by the certificates' times, and has already let the key go.

**Fix.** Only a first copy of under 500 s is taken on the index's promise alone, which goes by the certificates' times. For an older one the replica reads the certificate of a statement that the index surely has, and dates the copy by that statement.

**Cost.** With an interval of over 1 s, a replica that has begun on an empty disk says 503 to a repeat of over 500 s that is older than its ledger, unless it knows the key.

**Tests.** `TestALongerIntervalLetsNoOldRepeatBePublishedAgain`. The story `a-longer-interval-lets-a-dated-repeat-be-published-twice` first showed it.
