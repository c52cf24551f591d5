# F28: after a power cut and a jump, a witness dropped its only copy of what it had signed

**How it showed.** Five signed statements were only in the record. The witness jumped past them, and settling dropped their votes while the ledger had
a hole there.

**Cause.** Settling took the head to mean that the ledger held everything below it.

**Fix.** A vote whose number the ledger lacks stays in the record. Its statement goes into the hole as soon as a certificate or the next statement
shows that it was published (`witness/filevotes.go`). Beside a jump, replay also goes as far as the witness has signed, which mostly leaves no such
hole.

**Cost.** A few more questions at a start that is far behind. No format changes.

**Tests.** `TestBugAJumpDropsWhatTheWitnessSigned` and `TestVotesInAHoleStayUntilTheyAreFiled` fail without the fix, and now pass.

**Attack.** A second reader read how votes are kept, filed and dropped, and found nothing.
