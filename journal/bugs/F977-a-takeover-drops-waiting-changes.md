# F977: a takeover can drop waiting changes, though no disk was lost

**How it showed.** Three of 20,000 simulated storms, with the seeds 207336, 208891 and 215562. In each, after several elections among replicas that were cut off, a leader took over a statement that only the witnesses remembered, and some changes that had been waiting were never published. None had been confirmed.

**Cause.** From the logs and the code: where a leader cannot show that the waiting changes were judged with that statement's, it drops them (`couldHaveIssued` in `adopt.go`). That is the safe side. Why it could not show that in these storms has not been traced, and no fix has been tried.

**Tests.** `TestBugAChangeThatWaitsOutlastsTheTakeoverOfADraft` is expected to fail.

**Still open.** After several changes of leader in a row, a change that was waiting, and not yet confirmed, can be dropped though no disk was lost. `halden submit` sends it again. A program that got 202 must do so too, after a 404.
