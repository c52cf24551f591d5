# F804: a witness that had joined saved no peers

**How it showed.** A tester found an empty `acquaintances` on a witness that had joined. In a test, such a witness that restarted while no replica would speak to it never served again. That is so after a change of the authority's key that it has missed.

**Cause.** The file took only addresses that had come after the sample was drawn, and a newcomer knows some before that. It was written once in a run, even if it was empty, and however many handovers followed.

**Fix.** It takes the addresses from the directory, is never written empty, and is written again for each roster.

**Cost.** One small write in the background after a handover.

**Tests.** `TestThePeersOfANewRosterAreSaved` fails without the fix.
