# F1760: a witness of a larger roster could crash the leader

**How it showed.** By reading, in the change that let [any 501 hold a certificate](../a-hundred-milliseconds-off-the-wait.md). It was in no release.

**Cause.** A leader keeps the holders of its hearsay across a handover. A new witness that said it held that number was added to a set that was made for the old roster.

**Fix.** Only witnesses within the size of that roster count.

**Tests.** `TestAHolderFromALargerRosterIsIgnored`.
