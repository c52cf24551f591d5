# F2116: a policy that has lost its last line asks for less

**Found by.** A model that played the suspects of earlier reviews.

**How it showed.** `halden lookup` accepted what the lost line forbade.

**Cause.** The format has no end mark.

**First fixes.** A resolver, and a reader with `--state`, kept the text of the policy that it last read, and refused a file that was only the beginning of that. And a policy that starts with `begin` must finish with `end`. A file without the marks that was cut before its first reading still passed.

**Fix.** Every command demands the marks. The one exception is a text that equals the one that an earlier release has stored, so no resolver stops at its upgrade. Nothing is stored or compared any more.

**Cost.** Any other file without the marks needs two lines, as the error says. `cosign.ParsePolicy` still takes such a text, for programs have theirs in their source. One that reads a file must ask `HasEnd`.

**Tried.** These were only thought through:

- To demand the marks only of a file that is newer than the program. A script that writes its policy without them would still stop.
- To refuse a policy that asks for no more than the threshold. That would miss nearly every cut.
- To remember policies in the home folder for a reader without `--state`. The first reading would stay open, and `lookup` would begin to write files.

**Tests.** `TestAPolicyWithoutItsEndIsRefusedUnlessItWasInForce` and `TestNoBeginningOfAPolicyIsOne`.
