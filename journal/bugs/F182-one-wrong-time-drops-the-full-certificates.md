# F182: one certificate with a time far ahead makes every replica drop its hour of full certificates

**How it showed.** `clocks-years-off`, at 28af9af: for 8 s the clocks of all replicas and witnesses are a month ahead. Afterwards the replicas said 404 of full certificates that they had
served a minute before (D54). First certificates and statements were kept. An earlier play of that scenario had held.

**Cause.** `Store.insert` in `authority/full/store.go` drops whatever is stamped 61 minutes before the certificate with the highest number, and takes that one's time on trust.

**Fix.** A replica also keeps as many as 61 minutes have ticks, whatever their times say. A file takes all that fall in its place, so a wrong minute overwrites no other.

**Cost.** After an outage, some are kept for longer than the hour.

**Tests.** `TestAWrongTimeDropsNothing` fails without the fix. `one-wrong-time-drops-full-certificates` in `checker/findings/` now passes.
