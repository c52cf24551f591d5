# F840: the tag was not renewed while the primary's version was refused, or it had gone back

**How it showed.** A tester of [F44](F44-the-primarys-serials.md)'s fix had Knot load a file that was cut short, which the gate refused. Two changes were made by hand, the last tag was pruned, and the replicas restarted. The corrected version was refused for good, with `raise the serial`.
A test then showed worse. With no tag left, a primary that went back and returned to its old version had that published again, which undid confirmed changes.

**Cause.** The tag was renewed if the transfer failed, or if the primary had the tag's own serial. Any other answer that published nothing got neither.

**Fix** ([`primary.go`](../../internal/dns/primary/primary.go)). Every look at the primary ends with `repeatTag`, whatever came of it. As before, that writes nothing if a change has written out a serial since the tag.

**Cost.** The change of two edits every 500 statements goes on in those cases too. Each look asks once more for the published zone.

**Tests.** The three cases of `TestTheTagIsRenewedWhateverThePrimaryOffers` failed before and pass now.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). `TestStoriesThatFailed` plays this story as `F840`.
