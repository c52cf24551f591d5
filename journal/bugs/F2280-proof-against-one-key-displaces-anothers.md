# F2280: at a witness, proof against one key could displace that against another

**Found by** the author of the fix for F2031, from a tester's lead.

**How it showed.** In a test. A thief of the old key equivocated at numbers past the change of keys. Witnesses refused that proof, and fined its sender. And seven later proofs of a kind pushed out the only one against an earlier key.

**Cause.** Evidence was checked with the roster of its number alone, and bounded by its kind alone.

**Fix.** A witness finds the key that signed it among all that the authority has had, and bounds the evidence for each key and kind.

**Cost.** Up to eight proofs of each kind for each key, and one more signature to check for each earlier key.

**Test.** `TestNoProofAgainstOneKeyDisplacesThatAgainstAnother`.
