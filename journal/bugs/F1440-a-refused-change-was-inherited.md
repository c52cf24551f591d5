# F1440: a refused change was inherited from a deposed leader, and published

**How it showed.** By reading, before one consensus was released. Two replicas that are cut off hand the lead down, and take a late copy of a change. The third has refused that change, and told the client. After a restart the next leader published it.

**Cause.** A new leader let inherited changes pass the refusals whenever its orders were those of the newest plan. But it also inherits from feeds of other leaders than that plan's, which never knew those orders.

**Fix.** Only a change in the newest plan's own feed is exempt.

**Tests.** `TestARefusedChangeIsNotInheritedFromADeposedLeader` failed before and passes now.
