# F47: by keeping back addresses, the authority keeps two views apart

**How it showed.** Two halves of the honest witnesses signed rival statements, and ten minutes later none had evidence. No packet was lost between them.

**Cause.** A witness gossiped only with those who had answered its sample, never looked for the others again, and learned addresses only from the replicas.

**Tried.** Witnesses kept asking replicas and peers for the silent of their samples. That only made the authority and its accomplices hide the addresses for longer, and brought [F211](F211-answers-about-addresses-are-not-charged.md). It is gone.

**A wrong proof.** This page once said that no fix was possible, since 601 honest witnesses and 799 liars must sign whether or not the other 600 are up. They must. But the 600 hear only 1,399, and need not.

**Fix.** The start-up rule `knowsAThreshold`: a witness signs only once it can have the signed addresses of a threshold. [The roll call](../the-roll-call.md) has the design, its error and its cost.

**Tests.** `TestBugTheAuthorityAndAllWhoKnowKeepTwoViewsApart`, `TestBugTheAuthorityKeepsTwoViewsApart` and `TestARollCallOfTwoThousand`; the model's cases `split…`; the mutant "the addresses of a threshold".

**Still open.** The roll call is a draw, so the authority can still keep a group of up to 110 signers from hearing the rest (L10 of [the threat model](../../docs/threat-model.md)). In `TestBugTheAuthorityKeepsTwoLoneSignersApart`, two honest witnesses of 2,000 sign rivals, and nobody gets evidence.
