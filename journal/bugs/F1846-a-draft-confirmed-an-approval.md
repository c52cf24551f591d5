# F1846: a draft confirmed an approval

**How it showed.** In the storm of writes with seed 3780869, an approval was confirmed, and a standby that had caught up then did not list it. The handover was published 160 ms later.
Had the leader died before lodging that, a confirmed approval would have been lost.

**Cause.** A leader drafts the handover from the approvals that it has, safe or not. Behind that draft, it confirmed the repeat of any approval among them at once.

**Fix.** Such a repeat waits like any other order, until the orders are safe or the roster is in office.

A repeat of the proposal had the opposite fault: behind its own handover's draft it got "conflict". It now waits too.

**Tests.** `TestARepeatedApprovalIsNotConfirmedByADraft` fails without either fix.
