# Spare NSEC and NSEC3 records are dropped before a zone is cosigned

**The problem.** Two rules met. The gate must refuse what makes Unbound fail, and nothing that a registrant does may stop the zone. An NSEC record that Knot leaves below a delegation does make Unbound fail, and a hold and a release bring it about.

| option | what happens |
| --- | --- |
| Refuse the zone, as since F896 | Every later change waits, takedowns too, until the operator purges the signer's journal |
| Take it as it is | Unbound fails for absent names. With one seed it did so in 6 of Knot's versions and 13 of BIND's |
| Refuse it only if Unbound can reach the record | Not built. Unbound walks up from the last name before the question, and a domain's only glue is that name |
| Take it, and leave the record out of the transfer | Unbound validated every answer in every version. We chose this at first, but the DNS server then held a zone that nobody had cosigned ([F1270](bugs/F1270-the-resolver-left-records-out.md)) |
| **Drop it where a whole zone comes in** | Unbound validates the same, and holds what was cosigned |

The last was chosen. The published zone is then not quite the primary's, so a replica keeps both, and they share their memory. It finds the spare records of a version from the difference, and along the old chain below a new cut.
It cannot be done beside ZONEMD ([F1042](bugs/F1042-two-valid-zones-are-still-refused.md)).

**How it was tried.** A seeded registry makes labels that are hashes, hidden data, orphaned glue and DS records, empty non-terminals, wildcards, DNAME records, and odd bytes and capitals. ldns and BIND signed it from files in all eight algorithms.
Knot 3.2.6 and BIND 9.18 signed it live, through new salts, opt-out and both moves between NSEC and NSEC3, and Knot also through new keys and a new algorithm. Each version went to a validating Unbound 1.17.
`go test ./internal/dns/zone -run 'Awkward|EveryVersion' -seeds 20` plays more of it.

**The signers' own checkers are no oracle.** Of 527 versions that pass here:

| | refuses | for |
| --- | --: | --- |
| `dnssec-verify` | 51 | in those that were looked at, a signature that BIND itself had left on data that a new delegation hides |
| `ldns-verify-zone` | 92 | nearly always an NSEC record's signature that Unbound validates. On one more it had not ended after three minutes |
| `kzonecheck` | 411 | a DS record of an unknown algorithm, missing glue, and signatures that Unbound validates |

**Wrong guesses.** That only NSEC records did harm: part of an NSEC3 chain does the same, and had always passed. That every chain with an NSEC3PARAM record should be kept: BIND has two for one version, and Unbound mixes them.
That each SERVFAIL was the zone's fault: Unbound 1.17 proves no name absent below an empty non-terminal from its own copy, whoever signed it.
