# F5720: an old replica said 409 to the repeat of a large change that a new one had published

**Found by** a model testing upgrades. No release had it.

**How it showed.** A change of over 16 KiB left out a TTL, and an upgraded replica published it. Its repeat at a replica of 0.8.0 got 409, so its sender took it for unpublished.

**Cause.** The first fix of [F5504](F5504-an-add-without-a-ttl-is-refused-in-a-large-change.md) published other bytes than were sent, and only the new release could match the two.

**Fix.** That fix was undone, so F5504 is open again. To wait until all replicas are upgraded would have left the same answer after a rollback.

**Test.** `TestAnAddWithoutATTLTakesTheRRsets` demands the 422 again.
