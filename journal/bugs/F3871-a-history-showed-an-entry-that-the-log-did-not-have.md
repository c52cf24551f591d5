# F3871: a history showed an entry that the log did not have

**Found by** [the second independent test of the private log](../testing-the-private-log.md#the-second-attempt). No release has it.

**How it shows.** In one statement the registry adds and removes seven records at a name's label, two of them of nearly 64 KiB. The log then has a hijack. `halden history --replay` prints the true records for that statement, and so would `halden verify` of its proof.
A key that was added beside the old one, which was then removed, was not named either.

**Cause.** The edits were applied to an empty label. An edit that would overfill a label has no effect, so the outcome depends on what was there before.

**Tests.** `TestAHistoryShowsNoEntryThatTheLogDoesNotHave`, `TestAHistoryNamesAKeyThatComesBesideAnother`.

**Fix.** Edits are opened only if one of them replaces or removes the whole label, as a blinder's always does. Others are printed as unreadable, and as an attack. Each key in an edit is read by itself.
