# F1442: one sender could fill the backlog that is kept for others

**How it showed.** In a test of the earlier authority, before one consensus was released. One sender sent through three replicas at once. 3.5 MB waited, and a short change got 429.

**Cause.** Each replica held a change to its own limit, but the leader held all to the highest, which is for a token that has little waiting.

**Fix.** The leader uses the same limits as any replica.

**Tests.** `TestChangesThatComeAllAtOnceDoNotPassTheBacklogsLimit` failed before and passes now. `TestATokenThatFloodsDoesNotKeepAnotherOut` checks the shares.
