# A hostile reading of the new path

The tree, the stream, the gate, tokens, pruning and replicas' credentials were all new, and each had been tested by those who wrote it
and by the [search](an-adversary-that-is-not-a-list-of-tricks.md). We then read them as an opponent would, with one rule: a claim counts once
a test fails for it. Each test below failed before its fix, and stays.

## What we found

| what happened | the rule that was wrong | now | test |
| --- | --- | --- | --- |
| One witness could keep any node's thread busy. It asks for the *empty* changes of the statement that has the first zone. The node read and hashed the whole payload (986,966 bytes in the test), charged for one chunk, and cached nothing | A peer paid for the bytes that it got, and not for those that were read | `Find` reads only the part that is asked for | `TestFindReadsLittleMoreThanItReturns` |
| After a rollback, the next new zone was refused with 409, from `submit --zone` and from a hidden primary alike, until 65,536 other changes had passed | The key of a whole zone is its base, and a used key was expected to succeed. The tests' authority did that; the real one says "conflict" | A conflict leads on to the next key. The tests' authority conflicts too | `TestAZoneCanComeBack`, `gate.txtar` |
| Two zones from two tokens could both be applied to one base, which cosigns a mixture | Giving each token keys of its own also split the key that orders whole zones | Tokens that may edit every name share those keys | `TestTokensThatMayEditAllShareTheKeysOfWholeZones` |
| Lying relays kept a member out of 14 full certificates in a row, which was all that were left of the test, and nobody was blamed. The stated bound is one in five | A report that came after the threshold kept members from being asked, and earned them trust, though it was never verified. A larger valid one then replaced it | Every round is verified at 600 ms, and only that sum is judged. A quiet round still takes two pairings | `TestAReportThatIsNeverCountedKeepsNobodyOut` |
| A witness that named one invented segment with each statement stopped all of its victim's repairs | Repairs went oldest first, and an invention is never complete | What only a witness has named comes after the known small changes, and is dropped after 1.5 s | `TestSegmentsThatWereNeverSentKeepNoRealOneFromRepair` |
| After three handovers, forged proposals with old numbers made a witness load 751 rosters in one burst. One of 2,000 takes 2.5 to 3.6 ms | The fine was for the signature, and the roster is needed before that | Whoever causes a load is fined as for a pairing: at most 16 in that burst | `TestAskingAboutOldRostersIsPaidFor` |
| One failed `open` during pruning lost a handover for good, and with it the way from the first roster to the head | A record that could not be read was taken for lost | Pruning waits, and does without it only at a second try | `TestOneFailedReadLosesNoHandover` |
| A revoked secret worked again, through a replica that was cut off, once a new token had its name | A change named its token by name | It names the hash too | `TestANewTokenOfTheSameNameDoesNotReviveTheOldSecret` |
| Any token could have any number of bodies of 256 MiB in a replica's memory | The bound was on one request | It is on all of one token's | `TestOneTokenHasOneLargestBodyInMemory` |

The recorded check found one more: for its first minute a resolver was ready although no DNS server had the zone
(`TestItIsNotReadyBeforeTheFirstTransfer`).

The search could not have found most of these. They need a history (three handovers, a rollback, a large first statement), or two messages
that only make sense together. And two hid behind a stand-in that was kinder than the real thing, or a test with one token.

## What held

- **The sum of [on-time.md](../docs/on-time.md).** We found nothing that puts off the sweep. Forged certificates do not reach the leader's
  pairings, since the authority's signature is checked first and the leader has the certificate before any witness. Half-dropped pieces
  without reports or symbols, and stale lists of parts without symbols, gave worst waits of 368 and 483 ms, at 2,000 witnesses and 200 changes a second.
- **The old halts,** played again at 2,000 for 12 ticks each. False round trips: 421 ms at worst. Floods of `Where`: 257 ms. Restless hellos: 483 ms.
- **The old demonstrations** of a wrapped serial, a rollback, a hand edit and a malformed record, against a real Unbound; of the lying cache, the
  retired roster's sit-out, the emptied record, and the bounds on size and work. All pass. The others used messages that are gone, and have lasting tests.
- By reading only: the symbols' Merkle proofs and shapes, the audit's sums, the order of pruning and its saves, credentials and detours, policies across handovers, and the ssh-agent's signer.

Four rules had no test, and now have: a replica syncs the stored changes that it finds at its start, a failed read deletes no batch,
a witness refuses too many edits, and a real Ctrl-C in `submit --zone` says that the zone may be published.

## A wrong guess

The test of the full certificates still failed after the fix. Its victim was near the leader, had become a relay when the liars were
relieved, and was made by the test to lie as well. The victim is now in a middle group, and the test still fails without the fix.

## A test that had passed by luck

The fix of the full certificates moved the tests' random numbers, and `TestLossCostsNoSecondRoundTrip` failed with a round of 1,278 ms. Played for
300 rounds, 3 were over its 1.2 s before that fix, and 2 after. There were two causes. A witness that signed every round no longer counted as reachable once it had
lost two hellos, and was left out of the early asks (up to 5 of 180). And three early asks leave too thin a margin at a loss of 15%. With
both mended, and the test as it was, the slowest of 1,000 rounds took 1,055 ms.

## What we left

- `--rebuild` can still equivocate when a pending statement's few signers answer last. The demonstration fails as before, and L11 says so.
- A replica without a leader hears Raft from any replica whose credential is good, also a removed one. It cannot tell that from one that joined while it was away.
- Seen by reading, and not tested: a token's connections are not bounded, nor its share of the gate's background work or of the zone's size.
  And 500 liars are over the fifth that makes a round count as lossy, so they can have the leader ask everyone in every round. The first of the two strategies above is near to that.
