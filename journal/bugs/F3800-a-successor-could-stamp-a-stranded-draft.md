# F3800: a successor could stamp a stranded draft

**Found by** holding rule 16 against the mutants of rule 7. No release has it.

**How it shows.** An honest authority stamps two statements with one number. It takes two drafts with the relays at once, a fail-over, and a replica that claims without hearing the others.

1. Leader A sends drafts 1 and 2 to the relays. A threshold keep the second, but not the first, which is empty.
2. B claims, and finds no draft 1, so it ignores draft 2. It publishes an empty statement 1, with the same bytes, and stamps its own statement 2.
3. A's successor has the certificate of statement 1, so its first draft is A's second. It collects the old tags for that, and stamps it.

**Cause.** A successor may do only what its predecessor could do on the same answers. But a leader told its standbys of every delivery, also of one that it could not have stamped.

**Tests.** `TestALeaderTellsOfNoDeliveryBehindADraftThatIsNotLodged`, and `model/check resumes-behind-an-unlodged-draft`.

**Fix.** A leader tells of a delivery only once all the drafts before it are lodged.
