# F1841: a short answer halved the pace of filling holes

**How it showed.** In the storm of writes 2683577, all replicas lost their disks with 974 statements in the log. They fetched 8 certificates a second, where the pace is meant to be 16. A handover waits for that, and came 10 s after the check's limit.

**Cause.** The sweep goes over what it has just filled, and those numbers counted towards the size of the next question. After one answer of 3, it asked for 5, 3, 5 and 3 to the end, in place of 8.

**Fix.** What it passes over has a bound of its own. A handover after the loss of every replica's disk still waits about 90 minutes for each day of the log, unless the operator gives `halden roster abandon-history`.

**Tests.** `TestAShortAnswerDoesNotHalveThePaceOfFilling` fails without the fix, and so does that storm.
