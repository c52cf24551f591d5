# Reading records as BIND does

**The problem.** The guide promises that a record is read as BIND reads it, or is refused. After [F43](bugs/F43-records-altered-in-silence.md) the DNS library still read most
data, behind a list of special cases. Three more misreadings turned up (`mandatory=key1` and a misspelt key both became key 65535, and an altitude wrapped around), and ten valid lines were refused.

| option | outcome |
| --- | --- |
| More special cases before the library | Not built. Each would mend one example, and the library knows nothing of DSYNC, WALLET and seven more of BIND's types |
| Run `named-compilezone` | Not built. Replicas read edits too, and would need BIND |
| A table of fields for each type, from text straight to bytes | Chosen. It is about 900 lines longer than what it replaced |

| 2,000,000 NS records, three runs in turn, on a busy machine | wall time | CPU |
| --- | --- | --- |
| the library, on two goroutines | 9.1 to 10.2 s | 11.6 to 12.2 s |
| the table, on one | 5.8 to 6.1 s | 5.8 s |

So the second goroutine went. Three root zones and that of `gov.` give the same records as before.

**The check.** [`e2e/reading_test.go`](../e2e/reading_test.go) respells a sample of every type at random, has `named-compilezone` write its raw format, and compares the bytes. It also reads back
what Halden prints. A second test does the same for whole files, with inherited owners, TTLs and origins. `-reading.seed` and `-reading.rounds` make longer runs.
`kzonecheck` 3.2 prints no records, so Knot is not compared.

Of the same 14,700 spellings, the code before misread 19, took 127 that BIND refuses, and refused over 1,000 that BIND takes. The first run of the table, with 14,404 records, found no other bytes than BIND's. It corrected two guesses: the target of an SVCB record may be in quotes, and a port may have no escape.
It seemed to show that keys may be in capitals, but a longer run found that BIND then leaves the value of `ECH=` undecoded. So they are refused.
It also showed that BIND takes some typing errors, such as junk after an EUI48 address, `25A` for a key's flags, or `Z` for `ZONE`. Those stay refused.
After that, two runs of 142,000 records and 2,000 files each found no difference but the refusals that [the guide](../docs/zones.md) lists.

## What a file cannot say

**Its origin.** A DNS server is told the zone's name. Here an absolute owner of the SOA record gives it, and `halden submit` can ask for the published zone's.
Otherwise the file is refused. To assume the root, as before, made a root zone of any file that began with `@`.

**Whether it is whole.** Only a missing final newline shows a cut, so that is refused, in edits too: `remove a. DS`, cut short, removes all of `a.`. A request of the API has a length, and needs no newline.
A cut exactly between two lines is left to ZONEMD and to the gate's limit on removals.

## A removal that finds nothing

| option | outcome |
| --- | --- |
| The sender looks the name up first | Rejected. A repeat of a take-down that succeeded would be blamed, a replica may lag, and the API's users gain nothing |
| The gate refuses it | Rejected. A program that clears names which may be gone already would stop, a token with `--only` cannot force, and one stale name would hold up a whole take-down |
| The receipt names it, from the zone before the change's statement | Chosen. A repeat gets the same answer, and `halden submit` fails |

A replica keeps 32 snapshots. A later repeat gets a warning that the replica cannot tell.
