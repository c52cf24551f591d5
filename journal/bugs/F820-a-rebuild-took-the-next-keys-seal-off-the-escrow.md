# F820: a rebuild took the next key's seal off the escrow, and confirmed orders were lost

**How it showed.** A tester of [F730](F730-a-change-of-the-key-left-orders-behind.md)'s fix had the replicas lose their disks while a change of the key was pending. Rebuilt with the present key alone,
they published the handover, and stopped. Rebuilt again from empty folders with the new key, they had no tokens (B29, D80).

**Cause.** The first rebuild replaced the escrow on which the handover rested with one that only the old key opens. A leader with both keys did the same until it had read the proposed roster, or if its signer was slow.

**Fix.** Once a handover is issued, no escrow is made that its key cannot open. A leader that cannot tell yet makes none either: one in doubt until it has adopted what the witnesses report, and any whose ledger
lacks released statements (`knowsHandovers`). The next roster is taken from the pending handover, so it needs no proposal in the log. A leader without that key leaves the escrow as it is, and publishes the handover.

**Cost.** A leader in doubt escrows after its inquiry, and no longer beside it, so a rebuild ends one escrow later. One that lacks the key of a pending handover does not enter its replicas in the escrow: the first leader with that key does.

**Tests.** `TestARebuildLeavesAnEscrowThatTheKeyOfAPendingHandoverOpens` fails without the fix, with one key and with both.
