# F54: one witness stopped the log with false receipts

**How it showed.** A witness asked for one long answer, and confirmed its two halves in turn. Each receipt of 94 bytes drew 118 KB, and with real processes the log stood still for 11 to 13 s.

**Cause.** A receipt that listed less than the last had the rest sent again at once, and opened the window. No budget counted repeats, and none counted receipts. The schemers never found it because they play with messages: the simulator writes every receipt itself, truthfully.

**Fix.** What a receipt takes back is only on its way again, so it is repeated after a timeout and closes the window, like any loss. A quarter of a message's packets are repeated for free, and are charged with the message. A witness pays for further repeats, in bytes, from a share of its own. At most 1,000 of its receipts a second are read. The simulator charges repeats in the same way.

**Cost.** A peer that restarts in the middle of a message waits one more timeout, and begins with a closed window. Beyond the free quarter, a replica repeats 250 KB a second for all witnesses, and 500 bytes for each.

**Tests.** `TestBugReceiptsThatTakeBackDrawAMessageWithoutEnd` failed before and passes now. `FuzzSchemes` draws strategies of receipts and pings, and 4 of its 30 seeds fail without the fix. `fickle-receipts.sh`, with 100 witnesses as processes: 26 statements in 25 s, and the log stood still for at most 948 ms.

**Attack.** Receipts no longer draw repeats, but holding them back still decided when the first copies left: that is [F200](F200-held-back-answers-filled-the-link.md).
