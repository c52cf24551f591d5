# F959: version 5 takes more names in its tokens than an escrow holds

**How it showed.** A tester of the operator's tools gave version 5 tokens with 24 MB of names, and upgraded. Orders then took effect, and stayed "not yet safe". With 5 MB all was well.

**Cause.** A witness keeps an escrow of at most 16 MiB. This release takes 8 MiB of names, and version 5 had no such bound.

**Not done.** To raise the bound: version 5 takes over a gigabyte, which every witness would have to keep for whoever has the authority's key. Nothing false is confirmed meanwhile.

**Tests.** `TestBugOrdersBecomeSafeBesideAllTheTokensThatVersion5Takes` is expected to fail.

**The end.** The bound stays, and nothing is dropped. The leader now names the cause and the cure as its problem, and orders become safe once enough tokens are revoked: `TestTooManyImportedNamesAreReportedUntilEnoughAreRevoked`.
