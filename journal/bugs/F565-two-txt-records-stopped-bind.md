# F565: a token for one name made BIND refuse the whole zone

**How it showed.** A tester of the clients added TXT records of 64,512 and 1,004 bytes at one name. BIND failed every later transfer with `ran out of space`, and had no zone after a restart.

**Cause.** A name may have 65,535 bytes of records. BIND takes 65,512 in one RRset, with 2 for each record.

**Fix** ([`size.go`](../../internal/dns/zone/size.go)). The gate refuses a change that adds to an RRset and leaves it over that bound, also with `--force`, and also if two changes only do so together. The resolver holds such a zone back.

**Cost.** Witnesses check as before. An RRset that is too large already holds up no other change at the gate, but a resolver that starts with an empty folder holds the zone back until it is cut down, even for Unbound, which could load it.

**Tests.** New cases of `TestWhatIsRefusedAndWhatForceOverrides`, `TestAnExaminationIsHeldToTheChangesThatPassedIt` and `TestABrokenZoneIsHeldBack` failed before and pass now. `named-checkzone` 9.18 has the same bound, to the byte.
