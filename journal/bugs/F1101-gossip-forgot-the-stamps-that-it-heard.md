# F1101: a witness that was told of two rival stamps made no evidence

**How it showed.** In the proof for [the roll call](../the-roll-call.md). Two signers of rivals have an honest witness in common, but the authority need show that witness neither statement.

**Cause.** A stamp in gossip was held against the witness's own proposals, and then dropped. And gossip carried only the last stamp, so a signer that had gone one statement further showed nothing of the first.

**Fix** ([`stampreports.go`](../../internal/protocol/witness/evidence/stampreports.go)). A witness keeps one genuine stamp for each of the 16 numbers past its head, passes those on, and shows all its votes to each peer of its roll call in turn.

**Cost.** One more packet every 10 to 20 s, and up to eight a second while a statement is stuck.

**Tests.** `TestTwoSignersMeetAtTheOneWitnessThatBothKnow`, `TestAStampIsPassedOnByThoseWhoWereShownNone`, `TestAForgedStampInGossipIsNotKept`.
