# F4032: a saved answer for an absent name was refused without a reason

**Found by** [the fourth independent test of the private log](../testing-the-private-log.md#the-fourth-attempt). No release has it.

**How it shows.** `halden verify --name` refused 5 of 15 true answers to `/lookup/NAME` for absent names of a public log. It said only that they did not show the name.

**Cause.** Since [F3875](F3875-anyone-could-prove-a-private-name-absent.md), such a proof must show that the log is public. A saved answer does that only by chance.

**Tests.** `TestASavedAnswerThatCouldBeAPrivateLogsIsRefusedWithAdvice`.

**Fix.** The refusal is right, and stays. It now gives the reason, and names `halden lookup --save`, whose proof is always whole. So does the owner's guide.
