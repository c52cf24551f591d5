# F1160: the gate passed an export without its glue, and some without final dots

**How it showed.** A zone lost the addresses of all 200 delegations' servers, or that of its own only server. With `$ORIGIN TLD.` every final dot could be lost too.

**Cause.** No rule looked at addresses, and the rule for dots compared the origin's bytes.

**Fix.** The gate counts the delegations that lose their last glue, with the limit for removals, so a registrant can do no more than by deleting its names. It compares the origin in any case.

**Tests.** `TestAnExportWithoutItsGlueIsRefused` and `TestABadExportIsRefusedAndARegistrantsMistakeIsNot`.
