# F731: a new leader made every witness fetch all the approvals again

**How it showed.** In the check of the promises: with 1,400 approvals among the orders, a new leader's first escrow was safe only after 7 to over 25 s ([F550](F550-less-room-on-a-crowded-machine.md)).

**Cause.** A leader escrows approvals in the order in which they came ([F470](F470-approvals-swamped-the-escrow.md)), and only it knew that order. Its successor sorted them by witness, which changed every page.
At 2,000 witnesses that is about 300 MB from one replica.

**Fix.** Before its first escrow, a leader that has 32 approvals or more fetches the escrow that most witnesses reported in its claim, and keeps the order of that (`knowsArrival`). That works after a restart or a rebuild too.
Nothing but the order is taken from it.

**Cost.** That escrow comes a few round trips later. If the old one cannot be had, it comes 3 s later, in a new order as before. No tick waits for this.

**Tests.** `TestANewLeadersFirstEscrowKeepsThePagesThatTheWitnessesHave`: with 140 approvals each witness fetched 12 kB after a failover or a rebuild, and now fetches nothing. The run with 2,000 processes was not repeated.
