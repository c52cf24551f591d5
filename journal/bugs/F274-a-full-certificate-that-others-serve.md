# F274: a replica says 404 of a full certificate that others serve, until it has got it from them

**How it showed.** `five-replicas-storm` at 9a85e3c, on an overloaded machine. Two replicas of five were cut off just as they had the full certificate of 84, and served it.
Over 5 s later, and under 3 s after the cut had ended, a third said 404 of it, where 503 is promised (D54, D70). It was not lost.

**Cause.** As far as the code shows: `Keeper.Tend` in `authority/full/keeper.go` counts a replica as filling only after it has filled a gap, or its ledger was behind. A gap whose holders are out of touch does not count. No fix was tried.

**Tests.** `review/promises/check OUT '/five-replicas-storm$'`, which `review/findings/` has as `a-full-certificate-that-others-serve`. It showed this in one play of two.

**Still open.** While the replicas that have a new full certificate are out of touch, and for some seconds after, the others say 404 of it. Ask again, or ask another replica.
