# F2085: the log was handed to a roster of which a threshold never ran at once

**Found by** a model testing suspected losses.

**How it showed.** The next roster lacked one witness. A newcomer died, another woke up, and the handover stopped the log. It is what was left of F742.

**Cause.** A witness counts as ready for 6 s after its last word.

**Fix.** [A muster](../../internal/protocol/directory/together.go): a threshold must be heard both before and after one moment. One that dies after that is a fault like any other, which no rule can foresee.

**Cost.** A handover may wait for one more hello from the last newcomer, about 3 s.

**Tests.** `TestNoHandoverGoesToWitnessesThatNeverRanTogether`.
