# F440: a forgotten draft published a change that had been refused

**How it showed.** In an attack on [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix. A sole replica sent the drafts of two statements to six witnesses of twenty, and came back with an old disk while those were silent. It made the first statement again,
refused a change that was in the second, and said so. At its next start the inquiry found the second draft, which followed the published log, and the refused change was published.

**Cause.** A refusal was final once one later statement was published. But a draft that one inquiry has missed may lie up to a window ahead, and the next inquiry cannot tell that it was never stamped.

**Fix.** The entry that ends an inquiry says so (`contest.go`). No refusal that comes after it is told until that whole window is published, and so no such draft is left. A replica that starts from a compacted log assumes that an inquiry ended just there.

**Cost.** For 8 statements after a restart of the whole authority, and at a replica that has just been sent the state, a change that the gate refuses waits, or is answered with 503 and has to be sent again.

**Tests.** `TestAForgottenDraftDoesNotPublishAChangeThatWasRefusedSince`, with one old disk and with two, failed before and passes now.
