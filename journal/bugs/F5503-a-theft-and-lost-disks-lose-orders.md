# F5503: a declared theft or a rebuild can lose confirmed orders

**Found by** a model reading [the design of the declaration](../a-theft-is-declared.md), in 0.8.0.

**How it shows.** The key is stolen, and all replicas have lost their disks. The declaration then loses the highest serial and the recent refusals. `--rebuild` likewise drops orders that the key cannot open, such as tokens.

**Cause.** Only the replicas' disks, or orders with the next key's seal, tell the owner's orders from the thief's.

**Open, and not shown in CI.** No fix has been tried, and there is no test. Orders are encrypted under the key's signature of a fixed text. If the signer that gave it is gone, no program can read them, so `--rebuild` can only go on without them or not at all.
What could be mended is that one flag says two things: an operator who gives it to move the replicas also consents to that loss, and is not told.
