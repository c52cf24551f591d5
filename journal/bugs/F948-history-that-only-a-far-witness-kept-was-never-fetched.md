# F948: history that only a far witness kept was never fetched

**How it showed.** A tester of the core let 23 of 24 witnesses prune, put the one that kept everything 80 ms further away, and rebuilt the sole replica. It never got the old certificates, and answered 503 for them (B9).

**Cause.** A replica filled its holes from the other replicas, the 16 nearest witnesses and a few that had offered themselves. [F921](F921-a-rebuild-asked-only-the-nearest-witnesses.md) had mended that only for the last hour's keys.
A witness did add others at random, but a fill has four tries, and those went to the near ones, who were quick to say no.

**Fix** ([`search.go`](../../internal/protocol/catchup/search.go)). Once three fills have failed, a node puts the question of each that fails to the next witnesses of the roster: a replica to 32, a witness to 4, one every 50 ms.
One that gives a verified answer is asked for later fills and their payloads, also for those that a reader wants. If it stops answering, or a payload has not begun to come after 15 s, the search goes on from where it was. The addresses that a witness looks up for this stay out of its book ([`visit.go`](../../internal/protocol/directory/visit.go)), where they would displace those that a round needs.

**Cost.** Nothing while fills succeed, and no new kind of message. While they fail, a replica asks some 10 more questions a second, and a witness 2, with a lookup every two seconds or so; its transport remembers each peer that it has asked.
By those rates, a pass over 2,000 witnesses takes a replica 5 to 10 minutes, and a witness about an hour. After a pass in vain the search rests for as long as it has lasted, up to an hour, so an archive that was down may be found that much later.

**Tests.** `TestHistoryIsFetchedFromTheOneFarWitnessThatKeepsIt` (a replica, and a witness), `TestLiarsCannotHideTheWitnessThatKeepsHistory` and `TestASearchInVainGrowsRareAndDoesNotEnd` failed before and pass now. So does the tester's case. `TestVisitsLeaveTheBookAlone` is for the lookups, and `TestAnArchiveThatWithholdsAPayloadKeepsNoOtherHoleWaiting` for the 15 s.
