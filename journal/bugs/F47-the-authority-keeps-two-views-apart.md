# F47: by keeping back addresses, the authority keeps two views apart

**How it showed.** Two halves of the honest witnesses signed rival statements, and ten minutes later none had evidence. No packet was lost between them.

**Cause.** A witness gossiped only with those who had answered its sample, never looked for the others again, and learned addresses only from the replicas.

**Tried.** Witnesses kept asking replicas and peers for the silent of their samples. That only made the authority and its accomplices hide the addresses for longer, and brought [F211](F211-answers-about-addresses-are-not-charged.md). It is gone.

**A wrong proof.** This page once said that no fix was possible, since 601 honest witnesses and 799 liars must sign whether or not the other 600 are up. They must. But the 600 hear only 1,399, and need not.

**Fix.** The start-up rule `knowsAThreshold`: a witness signs only once it can have the signed addresses of a threshold. [The roll call](../the-roll-call.md) has the design, its error and its cost.

**Tests.** `TestBugTheAuthorityAndAllWhoKnowKeepTwoViewsApart`, `TestBugTheAuthorityKeepsTwoViewsApart` and `TestARollCallOfTwoThousand`; the model's cases `split…`; the mutant "the addresses of a threshold".

**Small groups.** That roll call only showed that a witness *could* have had the addresses, so up to 110 signers could still be kept from the rest. A witness now takes [a book of all of them](../the-roll-call.md#the-book), checks the signatures of a draw, and tells those in it of any statement that stays pending.
`TestTheAuthorityCannotKeepTwoLoneSignersApart` plays 2,000 with a true book and a false one. `TestASignatureOfAnotherAddressProvesNoBook` and `TestALiarCannotMakeTheBookFalse` hold the rest.
