# F5462: an edit without effect excused a short hijack in the DNS

**Found by** a model [comparing the DNS with the log](../comparing-the-dns-with-the-log.md).

**How it shows.** A registry edits a name without changing it, serves a hijack, and stops within 30 s. The monitor has seen the false answer, and says nothing.

**Cause.** Servers prove only the newest records. After an edit the served ones might have been the earlier ones, so the name was asked for again, and only that answer counted.

**Fix.** A running monitor keeps the proofs of two earlier rounds, and follows the log from there. It then knows every version within the lag, and reports at once any NS records, DS records or glue that none of them has. That costs about 2 kB twice for each name of a round, and a minute more of the log when a name differs.

**Second fix.** A monitor remembers what each edit of a watched name has replaced, for 7,200 statements, and the comparison asks it. That covers a run from cron and a list of any length. For `halden check` too, only an edit of the served records' own type excuses them.

**Still open** for `halden check`, after an edit of that type, and for records that are only withheld. Those go by the second answer. An edit that replaces an RRset does not say what was there, and no server proves an earlier statement's records. So `check` reads the same from a registry that has just moved the domain away from the served name server, and from one that never had it.
Exiting with 1 in that case was not chosen, since every owner who checks just after a move would get that. Nor can one machine see a lie that is told only to others.

**Tests.** `TestAnEditExcusesNoDelegationThatTheLogNeverHad`, `TestAnEditExcusesNoLieToARunFromCron` and `TestAnEditOfAnotherTypeExcusesNoDelegation`. `TestBugAnEmptyEditExcusesAShortLieToASingleCheck` is expected to fail.
