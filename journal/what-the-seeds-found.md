# What the seeds found

Of 60,000 storms at commit 558b30a two failed, and of 106,000 at f688a2b three. A seed replays only at its commit, so each was diagnosed there, and played there again
with nothing but its fix. To show that the fix is why it passes, the two traces must be the same up to the moment at which the fix acts.

## The leader waited for ever for holders (seed 9050909)

A certificate is served once three witnesses say that they hold it. With four witnesses, 22 to 24 were certified and had two holders or fewer when
three witnesses were rolled back. They jumped to the fourth's snapshot at 25, which leaves a hole, and then the fourth was wiped. The witnesses signed on to 29,
the end of the window. The replicas stayed at 21 and offered 22 to 24 for the remaining 22 s of the run.

The leader did send the proposals again, for just this case. But a witness ignores a proposal below its head, and fills holes only from what
others have published. The replicas had the statements, and would not give them out before they were served, nor serve them before they were held.

| option | verdict |
| --- | --- |
| count a holder of a later number as a holder of the earlier ones | No: its snapshot does not have the changes of 22, which would then be served and die with the authority |
| let a witness take a proposal below its head | It lacks the frontier before it, and the parts have left the stream. That is a second way to fill a hole |
| **a witness that is asked to hold what it lacks fetches it as it would for a reader, and a replica answers for a statement whose certificate is committed** | No new message. It gives away nothing: the leader is sending that certificate to witnesses already |

The trace showed a second fault. All three said that they held 25, the statement that they had jumped to. They had its text and its certificate, and not
its changes. A holder now says so only when the ledger lacks nothing of that number.

With the fix the traces part at 8.307 s, as the first witness lands from its jump. The three still jump to 25, and the fourth is still wiped. They fetch
from the replicas, and statement 30 is held 1.6 s after the storm. The run publishes 109 statements in place of 29.

My first version asked the ledger at every request to hold. That is a read, the simulator charges for it, and the traces parted by a microsecond
at 2 s. The seed passed, which proved nothing. Now the ledger is asked only while it has holes.

`TestWitnessesComeToHoldUnservedStatementsThatTheyJumpedOver` stalls without the first half of the fix, and catches a false holder without the second.

## A repaired witness was still shut out (seed 9010379)

Two of five witnesses sent malformed messages until 18 s, and the threshold was four. The transport ignored each for 10 s after that, until 27 s or so at the leader.
Their pieces still came by way of relays that had not shut them out, until the relays changed. Then a tick took 3,305 ms.

It is tempting to say that the storm had left a trace, and that the simulator timed ticks too soon. But a witness counts as able 3 s after its fault is
undone, and no promise excepts one that the others are still punishing. The 10 s had no derivation. It is now 2 s, one constant for the transport and
its model. That lets 500 liars waste 250 failed decodings a second in place of 50, where each may send 1,000 well-formed messages.

The seed passes with 2 s throughout. It also passes with 2 s only from 16 s on, which leaves the trace the same until 18.186 s: statement 15 is then held 254 ms after its tick in place of 3,108.
`TestRepairedWitnessesAreHeardInTime` has a tick of 7,366 ms with 10 s. It took five witnesses: with 60, enough were heard by way of relays to hide the fault.

Fines can also outlast 3 s. They refuse only messages that take a signature or a pairing, and pieces, reports and `Held` are not among those.

## Everyone was behind, and nobody knew how far (seeds 11521590 and 11201067)

All the signing witnesses were rolled back, on a log whose statements are too large to share an answer. They caught up at about
two seconds a statement, and the first run ended before they had: it counts as a stall. In the second a tick took 3,445 ms.

I first guessed that fetching a busy log's changes side by side, which had landed since, would cure both. With that alone both still failed.
Replay runs ahead only as far as a certificate proves the log to go. That usually comes from a peer or down the tree, but the peers were as far behind and
nothing new could be certified. So each statement was a rumour to be checked by itself: a round of peers, then a replica, and the same again for its changes.

| option | verdict |
| --- | --- |
| believe the head that a replica claims | No: catching up trusts nobody |
| ask for an anchor whenever the rumour is over one run away | It goes round the same peers first, and they overwrite the rumour with their own heads |
| answer every hello from behind with the newest certificate | A pairing at every start, for a case that is rare |
| **a replica that cuts a witness's first run short also sends its newest certificate** | A witness asks a replica only when its peers have failed it, so this costs nothing otherwise |

Each trace is the same up to the first such certificate, and the witnesses sign 4.9 s and 2.1 s after the storm, in place of 21 and 16.
In `TestWitnessesThatAreAllBehindABusyLogCatchUpSoon` ten such statements take 3.8 s, and 17.7 s without.

**Not mended:** batches are still fetched one after another, each after its second with the peers. When only the replicas had ten of them, the log stood still for 15 s.

## A leader that restarted too quickly to be missed (seed 1000001241655)

The only replica was away for half a second, and forgot where the witnesses were. They say hello after 2.5 s without a proposal, but relays kept supplying
three of the five. So the leader had no address for those until their routine hellos, 17 s later, and its ladder skipped them, though it had been hearing their
pieces. When it had a single relay, and that one did not deliver, the tick waited for the next stamp: 3,234 ms.

A standby that restarts has the leader call on the witnesses. Nothing did so for the leader itself. Now it calls on any witness that speaks to it and
has no address, at most every 2.5 s. After a restart of the whole authority that is at least a threshold, since so many must answer before it stamps anything.
A witness that speaks only to its relays still waits for its routine hello.

The fix also acts when a network first starts, which changes the whole run. Switched on from 15 s, it leaves the trace the same until the restarted leader's first call.
All five have then said hello by 17.4 s, and the seed passes. `TestRestartedLeaderCallsOnThoseWhoSpeakToIt` hears from 0 of 40 without it.

## A handover that waited for a lost hello (seed 828409, at `91fca94`)

A witness restarted, said that it was not yet able, and 200 ms later that it was. The second hello was lost, and the welcome for the first ended its retries. It signed every statement,
but the leader took it for unable until its routine hello, 20 s later. The next roster needed every witness that was not sitting out, so the handover waited too.

A witness that signs is now able, whatever it last said. That commit passes the seed with this one line changed.
