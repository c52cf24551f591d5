# F803: a name in Unicode had two meanings

**How it showed.** A tester saw that `add рф. NS ns.рф.` delegated `xn--p1ai.` to a name of raw UTF-8, which nobody can resolve. A token made with `--only рф.` could not edit `рф.`.

**Cause.** Only an edit's owner, `lookup` and `monitor` went through `zone.ParseName`.

**Fix.** So do the names in an edit's data, a token's names, the status page's search, and the hidden primary's `zone`. A zone file is read as BIND reads it, as before.

**Cost.** A record that was added with such a name is now removed by its escapes, as `halden lookup` prints them, or by its type. A token that was made for such a name must be made again.

**Tests.** `TestEveryNameOfAnEditMayBeInUnicode` and `TestATokenForANameInUnicodeCanEditIt` fail without the fix.

**Attack.** A tester found that a quote or an escape went into the punycode, and that HIP's servers were left out. Such a name is now refused, and those are respelt:
`TestAUnicodeNameWithAQuoteOrAnEscapeIsRefused` and `TestTheServersOfAHIPRecordAreNames` failed before.

**Attack.** A tester typed a full-width backslash, and a no-break space, which become a backslash and a space only in the mapping. The mapped name is checked too, and the same test has both cases.
