# F162: pongs, receipts and repeats filled a replica's link

**How it showed.** It was found by going through all that a node sends. 500 liars who sent 20 packets a second each drew 88 Mbit/s with long pings, or 200 with empty receipts.

**Cause.** A pong repeated a ping of any length. No budget counted the bytes of pongs, pings, receipts or repeats.

**Fix.** A long ping is not answered. A sixteenth of what a witness sends may go back to it for free, and it pays for the rest from the share of [F54](F54-false-receipts-stopped-the-log.md).

**Cost.** While liars use up the common part, a replica has about four pongs or receipts a second for an honest witness, besides those that its own packets earn.

**Tests.** `TestLiarsDrawLittleOfWhichNoMachineKnows` fails in all four ways without the fix, and passes with it.

**Attack.** The search for other packets that no pacer knows of found [F200](F200-held-back-answers-filled-the-link.md) and [F201](F201-strangers-drew-credentials-unpaced.md).
