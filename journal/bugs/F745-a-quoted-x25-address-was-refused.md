# F745: `X25 "3110"` was refused

**How it showed.** A tester found it. BIND takes that spelling, and writes it. The other way round, `X25 311a` was taken, for which BIND refuses the zone.

**Cause.** The library takes the first token for the address, even if that is a quote, and does not look at it.

**Fix.** The address is read as any other string, and must be at least four digits, as RFC 1183 says.

**Cost.** None.

**Tests.** `TestAnX25AddressIsDigitsWithOrWithoutQuotes` fails without the fix. `TestRecordsAreReadAsBINDReadsThem` now demands the quoted form, and has six more cases.
