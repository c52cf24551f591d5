# F2033: proof against a retired key kept out proof against the new one

**Found by** a model testing evidence and changes of the key.

**How it showed.** A key equivocated and was changed. The new key equivocated too. Replicas and archives served only the old proof, so a monitor that asked them found nothing.

**Cause.** Both kept the first proof of each kind, whichever key it accused.

**Fix.** They keep the first of each kind against each key.

**Cost.** A replica checks its own proof again for each copy that it is sent.

**Tests.** `TestProofAgainstARetiredKeyKeepsOutNoneAgainstTheNext`, `TestProofAgainstEachKeyIsKept`.
