# F3784: an added pass forged the edits in a proof

**Found by** [an independent test of the private log](../testing-the-private-log.md). No release has it.

**How it shows.** Anyone adds a `pass` line, under a key of their own, to a proof of edits from a public log. `halden verify` calls the proof valid, and leaves out the name's true edits.
Whoever can put a record at the pass's label in that zone also has it print edits of their choice.

**Cause.** Opened entries stood in place of the edits, and an entry was known by its first label alone.

**Tests.** `TestAPassThatIsAddedToAProofChangesNothing`.

**Fix.** The edits in the clear are always shown. An entry counts only right below the private apex of a zone that holds the name.
