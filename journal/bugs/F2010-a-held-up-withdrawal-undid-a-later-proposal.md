# F2010: a withdrawal that was held up undid a later proposal

**Found by** a model checking its record of clients' requests.

**How it showed.** A withdrawal timed out at a standby that was cut off. The roster was proposed again and approved. The standby came back, and passed the withdrawal on.

**Cause.** The leader refuses an order that was sent at an earlier revision. A repeat that found its work done drew no new revision, unless it took something back.

**Fix.** Every order but an approval draws one. The list of exceptions is gone.

**Cost.** That of [F2009](F2009-a-failed-order-undid-a-later-one.md). A repeat can make another order that is on its way get 503.

**Tests.** `TestAWithdrawalThatIsHeldUpDoesNotUndoALaterRepeatOfTheProposal`. The model finds the story as `held-up-revocation-undoes-a-repeat`.
