# F851: after a version was forced under a higher serial, replicas that stayed up refused the next

**How it showed.** A tester of [F844](F844-a-primary-that-came-back-undid-a-change.md)'s fix forced Knot's version 2 by hand, as 3, and made another change. Knot and the replicas stayed up, and the log was pruned. Knot's version 3 was refused with `raise the serial`. Before that fix it was published.

**Cause.** Version 2 got no tag, since another serial was written out. F844's fix then gave up the replica's sighting, and the log no longer reached a tag.

**Fix** (`sighting.go`). Since [F850](F850-a-forced-version-was-published-again.md) a sighting holds the zones that were sent by hand, so it stays true whatever the primary offers, and is kept. Version 3 is none of them, and is published.
Version 2 still gets no tag: what was sent may have been a version 3 with the same records, which the tag would declare unpublished.

**Cost.** That of F850. Replicas that have all restarted, with a pruned log, refuse the version as they did before: see [F44](F44-the-primarys-serials.md).

**Tests.** `TestAVersionThatWasSentByHandUnderAHigherSerialHoldsUpNoLaterOne` failed before and passes now. `TestAVersionThatWasSentByHandUnderAHigherSerialGetsNoTagAfterAChange` holds the limit.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). A zone by hand now takes its serial, so that version is not published, and the next one is. `TestStoriesThatFailed` plays this story as `F851`. After a further edit the refusal is silent: [F2390](F2390-a-version-is-passed-over-in-silence.md).
