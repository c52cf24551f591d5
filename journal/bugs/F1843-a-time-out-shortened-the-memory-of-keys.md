# F1843: a time-out shortened the memory of keys

**How it showed.** By reading the rule through which [F1842](F1842-silent-sources-kept-the-holder-from-being-asked.md) had done harm. In a test, all replicas then lost their disks, and no node gave them a statement of five minutes before. A repeat of its change was published a second time, against promise 3.

**Cause.** After 5 or 30 s without a statement, a replica took it as pruned, however recent it was. Only a client that said `Halden-First-Sent` was safe, and a second run of `halden submit --key` cannot know that time.

**Fix.** The time-out applies only to keys that may be forgotten. For later ones the leader keeps time, and takes no change until the statement comes or is too old. Nor does it say that a key is unknown.

**Cost.** If no node can give one of the last 600 statements, changes wait for up to ten minutes, or 600 statements if those take longer. Every signer keeps that many, whatever its limits.

**Weighed.** To take changes that are dated as new meanwhile. But a client that has restarted dates a repeat as new too.

**Tests.** `TestNoTimeOutShortensTheMemoryOfKeys` fails without the fix. `TestKeysThatARebuildHasReadLateOutlastARestart` relied on the bug, and now withholds a statement of eleven minutes before.
