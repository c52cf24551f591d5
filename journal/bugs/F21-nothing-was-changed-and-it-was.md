# F21: `submit` said "nothing was changed" of a change that was published

**How it showed.** While the main token was being replaced, one replica's 401 overtook another replica's receipt.

**Cause.** The client took any refusal for final.

**Fix.** Only the gate's refusals are, since they are in the replicated log. Any other is the answer only if no copy of the request may have been taken. Otherwise the client waits for the rest, or says that it does not know.

**Cost.** With a wrong token and a replica that does not answer, `submit` ends in "may or may not".

**Tests.** `TestSubmitSaysOnlyWhatIsTrue`; the script `submit-says-nothing-changed`.

**Attack.** `TestSubmitSaysOnlyWhatIsTrue` fails without the fix. An order's 409 was still taken for final: F194.
