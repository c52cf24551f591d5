# Holes in the signing rules, as first written

The design's rules speak of one statement at a time. But a piece signs the root of the log, and so everything under it.
Writing the rules down as functions of a *branch* (the pending statements from the certified head up to the one asked for)
turned up five gaps. All were found by reasoning, and each has a test that tells its story.

**Rule 5 must cover predecessors.** A witness gets statement 7 with a stale stamp and does not sign it, then signs 8 on top.
By the letter it has signed nothing at 7, and after a restart could sign another 7. It would then be in the certificates of two
conflicting logs. "It keeps one chain" forbids that only if the chain is on disk. So predecessors go into the signing record
in the same write, and bind the witness as if it had signed them. (`TestRule5SigningBindsThePredecessorsToo`)

**So must the sit-out.** "Signs only numbers more than two windows past it" lets a witness sign number F + 1 on top of up to
seven pending statements at or below F, where it may have signed others. The rule is now that its certified head must have
reached F. At one statement a second that costs nothing; with several in flight it costs those few.
(`TestAWitnessThatHasLostItsMemorySitsOut`)

**Adopting only what passes rule 2 forgets lost branches.** A witness signs 7a and 8a and is rolled back; 7b is published.
Peers report 8a, which does not extend the chain, so it is not adopted, and the witness signs 8b: two statements at one number.
No second certificate can come of it, but the promise is about the witness. A report that fails rule 2 now bars its number.
The price: a dishonest witness can show a starting one a fork that the authority really stamped, and keep it from signing that one
number. We could not tell the two cases apart without the parent that lost, which peers no longer hold, and an authority that
stamps forks is owed no progress. A report that fails rule 3 bars nothing, since no honest witness can have signed it.
(`TestAnOldDiskDoesNotSignWhereItsLostBranchReached`)

**A sample of signers is thinner than it looks.** With 799 accomplices that report nothing, an equivocation leaves 600 honest
witnesses on each side. Roll back 300 of those 1,200, and 450 in 2,000 still remember a given side. The chance that 22 answers
include none of them is 0.775²² = 0.4%, or about one of the 300. So a peer also reports the valid rivals that it *refused*: anyone
who was offered both then reveals the conflict. (`TestAPeerReportsTheRivalThatItRefused`)

**Recycling the record must leave a mark.** Votes are dropped once the ledger has been synced past them. If the ledger is then
damaged and the record is not, the witness is back at an old head with no votes and no reason to sit out. The record keeps the
number up to which it has dropped votes, and the witness signs nothing until its head is there again.

## One pool instead of one chain

The first plan had a chain, a queue of parked proposals, a list of adopted ones and a list of rivals, with moves between them.
They are all the same thing: a statement past the head that the authority stamped. So there is one bounded pool of candidates, each
applied to its parent once, whenever parent and payload have arrived, and being in it promises nothing. Only a vote binds. That
has two effects beyond less code. A lie does not use up its number: after a fork or a hidden change the witness still signs the honest
statement. And adoption needs no payload, only "sign nothing else here", so a liar that reports a statement and withholds its changes
cannot hold up a start.

## The cost of a statement

`BenchmarkStatement`, one core of an AMD EPYC, a disk that takes no time, one change a statement:

| | time | of which |
| --- | --- | --- |
| proposal in, piece out | 0.51 ms | about half is the BLS signature |
| certificate in, head moved | 1.59 ms | nearly all is the pairing |

The certificate costs three times what the signature does. It is off the path of its own statement, is verified once, and a
repeat is recognised by its first three lines. Everything else that a witness does on a timer (gossip, syncing the ledger, saving
evidence) runs once a second, 650 to 900 ms after the tick. Witnesses all write the same votes, so they would all fill their records
in the same second; each picks its own size at which to recycle.

## Two faults that the first tests missed

Gossip is compared with the pool before any signature is checked, so that agreeing costs nothing. A stamp numbered 2⁶⁴ − 1 overflowed
the search, so any witness could have crashed any other. Rereading found it. The first seed written for it passed on the broken code,
because an earlier seed had emptied the pool; the fuzz target now keeps a candidate that no input can certify.

The simulator's seeds 67 and 68 stalled for good. In 68 the signers of a statement were all rolled back before its certificate was held. Then
the witnesses had the certificate and not the statement, and no replica would serve the statement until the certificate was held. The leader now
sends the proposal again when nobody answers.
