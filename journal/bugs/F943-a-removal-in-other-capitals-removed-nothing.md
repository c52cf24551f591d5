# F943: a removal in other capitals was confirmed, and removed nothing

**How it showed.** A tester of the clients sent `remove example. NS ns1.old.net.` to a zone that had `NS1.OLD.NET.`. It was published, and DNS servers went on giving that server.

**Cause.** Edits compare a record's data byte for byte, as the format says. DNS ignores the case of the names in it.

**Fix.** The gate refuses a removal that leaves the same record in other capitals, and says which edit to send ([`case.go`](../../internal/dns/zone/case.go)). Whole zones and a hidden primary's versions replace whole sets, and are not touched.

**Cost.** To remove one of two spellings takes `--force`, or `replace`.

**Tests.** `TestARemovalThatLeavesTheRecordInOtherCapitalsIsRefused` failed before.

**Attack.** A tester stopped the log with 800 removals at a name of 1,500 records, since the check read the name again for each. It now reads each name once: `TestManyRemovalsAtOneNameReadItOnce` failed before.
The same tester found that HIP's servers were left out, and that with two spellings each refusal said to send the other. It now says to add that edit.
