# F193: a lost change was confirmed by another that had got its key

**How it showed.** A change was waiting, and was lost. Another took its key, as all differences from one zone share theirs. The first sender asked for the key's number, and reported its own zone as published.

**Cause.** The wait for the number, which came with F13's fix, named the change by its key alone.

**Fix.** The receipt of a waiting change has its sum, and the client and the hidden primary ask with that. If another change has the key, the answer is 404, and the change is sent again and gets its 409.

**Cost.** One field and one parameter, which the last release ignores.

**Tests.** `TestAChangeIsNotConfirmedByAnotherThatGotItsKey` fails without the fix.
