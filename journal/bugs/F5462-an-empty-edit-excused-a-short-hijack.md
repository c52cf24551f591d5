# F5462: an edit without effect excused a short hijack in the DNS

**Found by** a model [comparing the DNS with the log](../comparing-the-dns-with-the-log.md).

**How it shows.** A registry edits a name without changing it, serves a hijack, and stops within 30 s. The monitor has seen the false answer, and says nothing.

**Cause.** Servers prove only the newest records. After an edit the served ones might have been the earlier ones, so the name was asked for again, and only that answer counted.

**Fix.** A running monitor keeps the proofs of two earlier rounds, and follows the log from there. It then knows every version within the lag, and reports at once any NS records, DS records or glue that none of them has. That costs about 2 kB twice for each name of a round, and a minute more of the log when a name differs.

**Still open** for `halden check`, a run from cron, a list of over 1,000 names, and records that are only withheld. Those still go by the second answer. Nor can one machine see a lie that is told only to others.

**Tests.** `TestAnEditExcusesNoDelegationThatTheLogNeverHad`. `TestBugAnEmptyEditExcusesAShortLieToASingleCheck` is expected to fail.
