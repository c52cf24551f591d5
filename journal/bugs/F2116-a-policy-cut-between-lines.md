# F2116: a policy that has lost its last line asks for less

**Found by.** A model that played the suspects of earlier reviews.

**How it showed.** `halden lookup` accepted what the lost line forbade.

**Cause.** The format has no end mark.

**Fix.** A resolver, and a reader with `--state`, keeps the text of the policy that it last read from each file. It refuses a file that is only the beginning of that text, and has fewer rules.

**Cost.** Whoever removes the last rules on purpose must end the file with a comment, as the error says.

**Still open.** A file that is cut before its first reading, or is read without a folder, is byte for byte a policy that the guide allows. Only a required end mark could tell, and that would stop every reader that has a policy today.

**Tests.** `TestAReaderRefusesTheBeginningOfThePolicyThatItLastRead` failed before. `TestBugAPolicyThatHasLostItsLastLineIsTaken` is expected to fail.
