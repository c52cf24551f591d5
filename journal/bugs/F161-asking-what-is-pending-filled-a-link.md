# F161: liars filled a witness's link by asking what was pending

**How it showed.** It was found by going through all that a node sends. While a window of statements was pending, 500 liars who asked twice a second drew 210 Mbit/s from a witness.

**Cause.** `AskPending` was rationed in messages, and its answer can take 26 KB.

**Fix.** The answers to witnesses are charged in bytes on the link: 4 KB a second for each, and 1 MB for all. A first question is always answered, and so is a replica.

**Cost.** While liars use up the common part, a witness that has had a long answer waits a few seconds for the next from the same peer.

**Tests.** `TestAnswersOfWhatIsPendingDoNotFillTheLink` fails without the bound, and passes with it.

**Attack.** A second reader read the change, and found no way past the charge.
