# F101: a test's premise held only for some seeds

**How it showed.** `TestTheTreeReturnsWhenTheLossEnds` failed under 15 seeds of 40, though its limits held in all. Any change to the order of random draws could have made it fail.

**Cause.** It demanded that the leader send a proposal for each witness in the tenth round of heavy loss. Hurried rounds take turns with others, which need about a tenth fewer.

**Fix.** The loss lasts for ten rounds, and then until a round has needed that many, or for 40. The seed, the limits and the assertions are the same.

**Cost.** None.

**Tests.** The test itself passes under all of 60 seeds. A first attempt, which demanded as many on average over the ten rounds, failed under 18 of them.

**Attack.** A second reader found the test as strict: it still fails if no round needs that many.
