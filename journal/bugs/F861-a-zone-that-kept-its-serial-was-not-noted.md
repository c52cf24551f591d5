# F861: a version that was sent by hand under the published serial was published again

**How it showed.** A reader of [F44](F44-the-primarys-serials.md)'s fix suspected it, and a test showed it. A change by hand had taken serial 8, so version 8 was sent with `--serial keep`. Another change followed before any replica looked, and the replicas then published version 8 over it.

**Cause.** The replicas know a whole zone by the serial that it writes out. This one had the SOA record that was published, so its difference left that out.

**Fix** ([`publish.go`](../../internal/dns/primary/publish.go)). A whole zone always writes out its SOA record. A token with `--only` may not, and its zone counts as some edits, as before.

**Cost.** One more edit in such a change, and for a token with `--only` one more request, whose refusal is logged. It takes the new `halden submit`.

**Tests.** `TestAVersionThatWasSentByHandUnderThePublishedSerialUndoesNoLaterChange` failed before and passes now. `TestALimitedTokenSendsAZoneThatKeepsItsSerial` holds the exception.
