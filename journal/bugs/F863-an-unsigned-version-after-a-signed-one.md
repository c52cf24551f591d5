# F863: an unsigned version of the primary's after a signed one was refused

**How it showed.** A reader of [F44](F44-the-primarys-serials.md)'s fix suspected it, and a test showed it. After the signed version 8, an unsigned zone 9 was sent by hand, the log was pruned, and the replicas restarted. The primary's own unsigned 9 was refused, with `raise the serial`.

**Cause.** A signed zone's tag was not renewed, and none was written once the zone was unsigned.

**Fix** (`tag.go`). A replica that finds a signed version published remembers that like a tag, and writes it as soon as the zone is unsigned, or since [F869](F869-a-signed-zone-had-no-recent-tag.md) when the last is old.

**Cost.** None. The gate still refuses a version that takes the signatures off, so that one is sent by hand, with `--force`. With the policy off, [F44](F44-the-primarys-serials.md) has what is left.

**Tests.** The case "after an unsigned zone by hand" of `TestAnUnsignedVersionFollowsASignedOne` failed before and passes now.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestAnUnsignedVersionFollowsASignedOne` went with them, and has been written anew.
