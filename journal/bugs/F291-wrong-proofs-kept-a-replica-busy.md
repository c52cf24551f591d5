# F291: a stranger could keep a replica's thread busy with wrong proofs

**How it showed.** One keepalive to a sole replica earned a challenge. Each wrong `Proof` after that cost the replica 0.1 ms, so 10,000 small packets a second would take all of its thread. A removed replica's credential was enough.

**Cause.** F241's fix checked every proof that came, and no budget limits a replica's messages.

**Fix.** One proof is checked for each time that the stranger is asked, which is every 50 ms at most (`authority/challenge.go`).

**Cost.** None for an honest stranger, which sends one proof for each challenge.

**Tests.** `TestOnlyOneProofIsCheckedEachTimeThatAStrangerIsAsked` fails without the fix.

**Attack.** A second reader found nothing, by reading: a lost or wrong proof is asked for again, and a late one cannot undo a good one.
