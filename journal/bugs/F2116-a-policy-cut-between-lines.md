# F2116: a policy that has lost its last line asks for less

**Found by.** A model that played the suspects of earlier reviews.

**How it showed.** `halden lookup` accepted what the lost line forbade.

**Cause.** The format has no end mark.

**Still open.** The cut file is, byte for byte, a policy that the guide allows. A required end mark would stop every resolver that has a policy today, and an optional one protects no such file.

**Test.** `TestBugAPolicyThatHasLostItsLastLineIsTaken`.
