# F941: `halden submit` gave advice that stops every resolver

**How it showed.** A tester of the clients followed the advice of [F917](F917-advice-that-the-gate-refuses.md), `--serial advance --force`, in a signed zone. The change was published, and every `halden resolver` held the zone back and was no longer ready.

**Cause.** The advice was for a zone whose SOA record nobody validates. A resolver always does.

**Fix.** The warning says only to send a signed SOA record. The flag's help says what a resolver will do.

**Cost.** None.

**Tests.** `repeat.txtar` required the advice, and now requires that it is gone. It failed before. The tester's script gives those flags whatever it is told, so its zone is still held back, as it must be.
