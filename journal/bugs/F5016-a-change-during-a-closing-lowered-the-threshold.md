# F5016: a change during a closing lowered the threshold for good

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** With 7 of 10, a closing, a removal and a cancellation left 6 of 9. Later rosters then kept a share of 60%.

**Cause.** The share was taken over all lines, with the closing line and the signature that it adds.

**Fix.** `succession.ShareOf` is now the one place that reads a roster's share, and leaves both out. `raiseForClosing` adds the signature afterwards.

**Test.** `TestAChangeDuringAClosingKeepsTheShare`.
