# F2646: an old SOA record counted as the new zone

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** The operator took back bad timers in the SOA record. The standby still had them, was believed, and brought them back.

**Cause.** The comparison left out all of the SOA and NSEC3PARAM records.

**Fix.** It leaves out only the serial and the salt.

**Cost.** A server whose SOA timers differ from those of the new zone is not believed until it is named, or mended.

**Test.** `TestOnlyWhatSignersMakeDifferentlyIsLeftOutOfAComparison`.
