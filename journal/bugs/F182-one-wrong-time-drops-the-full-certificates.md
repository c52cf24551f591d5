# F182: one certificate with a time far ahead makes every replica drop its hour of full certificates

**How it showed.** `clocks-years-off`, at 28af9af: for 8 s the clocks of all replicas and witnesses are a month ahead. Afterwards the replicas said 404 of full certificates that they had
served a minute before (D54). First certificates and statements were kept. An earlier play of that scenario had held.

**Cause.** `Store.insert` in `authority/full/store.go` drops whatever is stamped 61 minutes before the certificate with the highest number, and takes that one's time on trust.
A lead: also keep as many as an hour has statements.

**Tests.** `review/promises/check OUT /clocks-years-off`, which `review/findings/` has as `one-wrong-time-drops-full-certificates`.

**Still open.** If the authority and a threshold of witnesses all have their clocks over an hour ahead at once, the last hour's full certificates are lost. Clients with a policy go on with the next one.
