# Evidence that cannot frame

## The problem

Evidence is an alarm that anyone can raise and everyone believes. If an honest authority can be made to look guilty, one
stranger can put a banner on every status page. So the harder half of the job is what must *not* count.

## The decisions

**Only the authority's signature is checked**, except when naming witnesses. A stamp against a certificate needs no
pairing, since the authority signed both checkpoints whoever else did. So junk costs a witness two Ed25519 checks, and
evidence still holds across a handover that keeps the authority's key.

**The stamp names the statement's leaf hash**, and not only the new root. Without that, a statement that does not extend
the log could not be pinned on the authority at all, because nobody can show which leaf is under a root of a log that
they have never seen.

**A fork is shown with a frontier**, not with a consistency proof. A proof that fails shows nothing, as anyone can make
one. A frontier that hashes to a root which the authority signed is the only one there is, and appending the stamped
leaf to it either gives the stamped root or does not.

**A hidden change brings the previous statement, and proves it** to be the last leaf of the accused one's history.
Otherwise the accuser could choose the snapshot to start from, and any honest statement would look false. For the same
reason a pruned trie that is too small is an error, not a mismatch.

**Witnesses are named only from two fully valid certificates.** A false list of signers fails the pairing, and proofs of
possession keep anyone from signing in another's place.

## How we know

`TestHonestAuthorityCannotBeFramed` assembles every kind from every combination of an honest log's stamps, certificates,
statements, frontiers and snapshots, and of one invented statement: about 1,200 files, of which none may hold. With the
check on the previous statement removed, it fails.

On a log of four statements and ten witnesses, the files take from 576 bytes (two stamps) to 1,285 (a hidden change).

## What cannot be proved

A backdated stamp leaves no evidence, since the time at which it arrived is only the witness's word; it is refused, and
that is all. A fork across the very handover that changes the authority's key has its two halves signed by different
keys, and this format has room for one roster.
