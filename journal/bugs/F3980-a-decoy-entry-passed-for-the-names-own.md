# F3980: a decoy entry passed for the name's own

**Found by** [the third independent test of the private log](../testing-the-private-log.md#the-third-attempt). No release has it.

**How it shows.** The registry hijacks `bank.test.`, and then writes the true entry at the name's label below `bank.test.invalid.`, where no reader looks. `halden history --replay` and `halden verify` print that as the name's entry, so the hijack seems to be over.
The other way round, a proof shows a hijack that never was. No monitor raises an alarm for the decoy.

**Cause.** A name has the same label under every apex. Since [F3784](F3784-an-added-pass-forged-the-edits-in-a-proof.md), an edit was opened under any private apex whose zone could hold the name.

**Tests.** `TestAnEntryUnderAnotherApexIsNotTheNames`, `TestNoRegistryShowsTwoThingsWithoutAnAlarm`.

**Fix.** Edits are opened only right below the log's own apex, and others are printed as an attack. A proof of edits includes the apex.
