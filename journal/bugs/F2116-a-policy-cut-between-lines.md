# F2116: a policy that has lost its last line asks for less

**Found by.** A model that played the suspects of earlier reviews.

**How it showed.** `halden lookup` accepted what the lost line forbade.

**Cause.** The format has no end mark.

**Fix.** A resolver, and a reader with `--state`, keeps the text of the policy that it last read from each file. It refuses a file that is only the beginning of that text, and has fewer rules.

**Second fix.** A policy that starts with `begin` must finish with `end`, and the guide writes it so. No beginning of such a file is a policy.

**Cost.** Whoever removes the last rules of a file without those marks must end it with a comment, as the error says. An earlier release refuses the marks.

**Still open.** A file without the marks that is cut before its first reading, or is read without a folder, is byte for byte a policy of release 7. To demand the marks would stop every reader that has a policy at its upgrade, and with a resolver all its DNS.

**Tried.** A build that demands the marks passed the finder's script. It refused the policy of another tester's script, which is the one line that release 7's guide writes. No command writes a policy, so nothing of ours could add the marks at an upgrade. These were only thought through:

- To demand them only of a file that is newer than the program. A script that writes its policy as that guide did would still stop.
- To refuse a policy that asks for no more than the threshold. That would pass the finder's script, whose rest is `signers 3` of 4, and miss nearly every other cut.
- To remember policies in the home folder for a reader without `--state`. The first reading would stay open, and `lookup` would begin to write files.

**Tests.** `TestAReaderRefusesTheBeginningOfThePolicyThatItLastRead` and `TestNoBeginningOfAPolicyIsOne` failed before. `TestBugAPolicyThatHasLostItsLastLineIsTaken` is expected to fail.
