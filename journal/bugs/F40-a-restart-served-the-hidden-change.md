# F40: a restarted resolver served the hidden change that had stopped it

**How it showed.** A resolver stopped with status 3 at a hidden change. Started again ten minutes later, it fetched the whole snapshot, and
served the change.

**Cause.** Nothing on the disk said that it had stopped.

**Fix.** At any lie it stops serving, writes the file `stopped`, and only then exits; while the disk fails it keeps trying. It does not open
a folder that holds `stopped` or `evidence`, and exits with status 3 again.

**Cost.** None. The release before ignores the new file.

**Tests.** `TestBugARestartServesTheHiddenChangeThatStoppedIt`, which first showed it, failed before and passes now.
`TestAForkStopsItWithEvidence` covers a fork, and a folder with only the evidence.

**Attack.** A second reader looked for a way to start again, or to serve between the lie and the file, by reading, and found none.
