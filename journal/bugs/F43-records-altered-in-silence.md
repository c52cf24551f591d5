# F43: records were altered in silence

**How it showed.** A stray `)` dropped the rest of a zone file, `$GENERATE` ignored `$TTL`, the words of two lines were joined, transfers
lost the backslashes of CAA and URI, and a true signature on `*.` was called false. Holding each type against BIND showed more: long strings
were split, a short SOA was filled with zeros, the seconds of LOC were rounded down, and NXT and dates after 2106 got other bytes.

**Cause.** Text and transfers passed through the types of the DNS library, and nothing checked the outcome.

**Fix.** The package splits a file into entries itself, keeps the owner, origin and TTL, and shows the library one line at a time. Strings
and the generic form never pass through it, and what it is known to misread is refused. Every refusal has its line. A transfer is taken from
the bytes that came, except for names that may be compressed. Signatures of `*.` are verified apart from the library.

**Cost.** A few valid records are refused, and [the guide](../../docs/zones.md) lists them. A string of over 255 bytes must now be split by
its author. A transfer is parsed twice.

**Tests.** `TestBugAZoneFileEndsSilentlyAtAStrayBracket`, `TestBugAZoneFileIsReadAsOtherRecords`,
`TestBugARecordOfThePrimaryIsAlteredOnItsWay` and `TestBugATrueSignatureOfTheRootsWildcardIsCalledFalse`, which first showed it, failed
before and pass now. `TestRecordsAreReadAsBINDReadsThem` and `TestTheRootsWildcardAsBINDSignsIt` compare with BIND.

**Attack.** A second reader held over 100 more odd entries against `named-compilezone`. A lone carriage return made one record of two, a TTL of 20 digits wrapped around, `$GENERATE` split a long
string, and faulty L32 and NID records got other bytes. All are now refused (`TestWhatWouldBeMisreadIsRefusedWithItsLine`, which failed before).
