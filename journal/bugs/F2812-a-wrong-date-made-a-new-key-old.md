# F2812: a standby's wrong date made a new key old

**Found by** a model attacking the fix of [F2842](F2842-the-gate-judged-by-a-wrong-date.md), with processes.

**How it showed.** One standby's date was two days behind while a new zone-signing key was published. The date was set right, and that replica led. It published a zone that only the new key signed, seconds later, though the DNSKEY TTL was a day.

**Cause.** Every replica notes for its gate when a key was published, and went by its own date.

**Fix.** `dateOfHead` in [`date.go`](../../internal/protocol/authority/date.go). If the head's certificate is over a minute ahead of the date, its time counts instead.

**Cost.** Every replica reads the time in each new certificate once more.

**Test.** `TestAWrongDateMakesNoKeyOlder`.
