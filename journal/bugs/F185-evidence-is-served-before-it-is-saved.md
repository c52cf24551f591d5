# F185: evidence that a witness has served is gone if it crashes within a moment

**How it showed.** `by-hand evidence` at 23c2025. All ten witnesses served evidence, and `halden verify` took it. They were killed half a second later, and the one that was started again had none (B30). The same check had held at 28af9af, which has the same code.

**Cause.** New evidence is served from memory, and written only at the next turn of gossip (`witness/evidencestore.go`, `gossip.go`). A lead: save it when it is found, which happens at most a few times in a log's life.

**Tests.** `review/promises/by-hand fresh-evidence` kills a witness as soon as it serves evidence. `review/findings/` has it as `evidence-is-served-before-it-is-saved`.

**Still open.** Evidence against the authority is lost if every witness that has it crashes within a moment of finding it. Keep a copy of what `/evidence` gives.
