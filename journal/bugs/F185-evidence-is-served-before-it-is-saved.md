# F185: evidence that a witness has served is gone if it crashes within a moment

**How it showed.** `by-hand evidence` at 23c2025. All ten witnesses served evidence, and `halden verify` took it. They were killed half a second later, and the one that was started again had none (B30). The same check had held at 28af9af, which has the same code.

**Cause.** A witness served new evidence from memory, and wrote it only at the next turn of gossip. A replica wrote it at once, but served it during the write.

**Fix.** Both write and sync evidence before they serve it, and a witness also before it passes it on or drops older evidence for it. If the disk refuses, the evidence is served all the same,
since then only others can keep it, and the write is tried again with the chores.

**Cost.** A witness waits for its disk when it finds evidence, and no longer between rounds. That happens only once the authority has cheated.

**Tests.** `TestEvidenceIsSavedBeforeItIsServed` (a witness) and `TestEvidenceIsCheckedAndKept` (a replica) fail without the fix. `TestEvidenceThatTheDiskRefusesIsServedAndSavedLater` holds the exception.
The first case, `evidence-is-served-before-it-is-saved` in `review/findings/`, now passes.

**Attack.** A second reader made the exception a marked test, `TestBugEvidenceThatTheDiskRefusesIsLostInACrash`. Holding such evidence back would lose it just the same, and keep it from those who could save it. That reader also found [F282](F282-evidence-found-at-a-start-is-not-synced.md).

**Still open.** Evidence against the authority is lost if every node that has it crashes while its disk refuses writes. Keep a copy of what `/evidence` gives.
