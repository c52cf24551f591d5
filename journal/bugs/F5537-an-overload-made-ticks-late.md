# F5537: an overload made ticks late

**Found by** [a run with 2,000 witnesses on 254 machines](../the-target-on-separate-machines.md#the-limit-again).

**How it showed.** With 6,000 changes a second offered, 3 ticks of 25 were late. An earlier build had carried only about 1,900 a second.

**Cause.** The leader sent more changes than the witnesses' processors could take, and held back only once a round took 1,250 ms.

**Fix.** [Above 2,000 changes a second, it holds back at 400 ms.](../an-overload-waits.md) In two such overloads on as many machines, no tick of 250 was late, and the log carried about 3,000 a second. The witnesses' machines were then the limit. [The manual](../../docs/on-time.md#the-changes) again promises that a backlog delays no tick.

**Test.** `TestAnOverloadOfTheWitnessesDelaysNoTick`.
