# F3801: two leaders could each take a handover for their own

**Found by** asking why only one leader can have drafted and lodged a handover. No release has it.

**How it shows.** An honest authority stamps two statements with the number after a handover. It takes two leaders that do not hear each other, and a roster that replaces hundreds of witnesses.

1. Leader A drafts the handover, and fails to lodge it.
2. B claims, and drafts and lodges the same bytes. Its orders reach the next roster, and none of the witnesses that A hears next.
3. A claims again, finds nothing new, and goes on. Both see the handover published.
4. B stamps an empty statement after it without a lodging. A lodges one with changes, and stamps that.

**Cause.** A leader took a handover for its own if it had drafted it under any of its ballots. That did no harm while both could stamp only the empty statement.

**Tests.** `TestALeaderThatClaimsAgainBeforeItsHandoverIsLodgedPutsNoChangeAfterIt`, and `TestTheStatementAfterAHandover`. They check the rule, and do not play the four steps.

**Fix.** The leader must have drafted and lodged the handover under one ballot. Every higher ballot then adopts it. Release 0.7.1 has the old rule, so the statement stays empty until version 8 is in use.
