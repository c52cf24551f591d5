# F3300, F3301, F3303, F3305, F3307: the first declared theft did not always end the theft

**Found by** reading [the new rule](../a-theft-is-declared.md) for what a thief leaves behind, and by following the guide word for word.

| | what happened | cause | fix |
| --- | --- | --- | --- |
| F3300 | One plan from the thief stopped the log for good | It named a later generation, or a head that never comes, and the journal kept it across the declaration | Of a plan from before the reset, only the orders count |
| F3301 | After every fail-over, for ever, changes without `Halden-Sent` got 503 for ten minutes | The reset kept the thief's refusals, which bound until a far statement | It drops those that no replica could have written |
| F3303 | The guide's fetch of the roster got no answer, and left `roster.now` empty | The thief had removed that replica, which then serves nothing | The guide fetches into another file, and from a witness if need be |
| F3305 | The first replica to replace its key file after the handover no longer heard the others | They proved only the retired key, or the declaration, of which it no longer knew | After the handover they also give the usual proof with the new key |
| F3307 | A thief with a backup of one replica's folder got a token after the declaration, and kept the key from changing | The others still believed that replica's old transport key. The thief passed their challenges on to the true replica | After a declaration, only the next key vouches for a replica |

**Open, and not shown in CI.** Witnesses know no next key until the guard comes, so such a thief may still pose as that replica to them. That was not played. The guide has the replica take a new address.

**Tests.** `TestAThiefsPlanDoesNotOutlastADeclaration` and `TestAThiefsOrdersDoNotOutlastADeclaration`, and in `deploy`, `TestTheGuideToAStolenKeyWorksAsWritten`.
