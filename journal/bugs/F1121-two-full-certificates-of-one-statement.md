# F1121: replicas served two full certificates of one statement

**How it showed.** Once in eight storms with real processes, one replica served one with 6 signers of 7, and the others one with 7. No disk was lost.
A simulated storm that cuts, pauses and kills leaders in the middle of a round showed two different ones in 18 of 60 seeds.

**Causes.** [F945](F945-a-full-certificate-on-one-disk.md) let one that is not served yet give way to another, but a replica that restarts serves all that its disk has. So there must never be two on any disks, and there were three ways to that.

1. The next leader stamped the statement again, and both leaders closed their rounds.
2. A search took a deposit only if it had more signers than the ledger's certificate, which may be of another stamp.
3. In a small roster a quarter had to keep a deposit, and three tenths may be silent in a search. Only the 1.5 s for stragglers stood between those ([F183](F183-full-certificates-go-with-the-replicas-disks.md)).

**Fix.** Only the round whose stamp was published is closed, and only in the term that stamped it. A search prefers any deposit to the ledger's certificate, and deposits whichever it takes.
A deposit needs so many keepers that any threshold of answers has an honest one: 4 of 7, or 6 of 10. From 59 witnesses on it is 33 of the panel, as before, and they are missed only if all the honest ones among them are silent.

**Cost.** A statement that two leaders stamped may get only its first certificate, 6 to 8 s late. In a small roster a full certificate waits for the median witness, and not for the first quarter.

**Tests.** `TestAStatementHasOneFullCertificateThroughAStormOfLeaders`, `TestOnlyTheStampThatWasPublishedIsClosed` and `TestASearchNeedsNoAnswerBeyondAThreshold` fail without the fix.
The first fix still failed 1 storm of 500: a replica that led again closed a round of its last term, just after the leader between had searched. With that mended, none of 500 failed.

**The rest.** That left the bytes to time-outs and to the count of signers. If every replica that had the served one was lost, a search could find one that had reached only silent witnesses, or one to which a liar had added its signature.
They are now [chosen under the ballot](../one-full-certificate.md). `TestASearchFindsNoCertificateThatWasNeverServed` failed before, and `TestALiarCannotAddItsSignatureToADeposit` fails without the seal.

**Large rosters.** A panel of 64 could still lie wholly among liars and silent witnesses. Every roster now has the exact rule: 1,101 of 2,000 keep each deposit, and there is no panel to draw.
`TestASearchInALargeRosterFindsTheCertificateThatWasServed` fails without that. [The journal](../one-full-certificate.md#the-exact-rule) says what it took, and what it costs.
Beyond a quarter of the roster that lie or have lost the deposit, [no rule helps](../one-full-certificate.md#what-no-rule-can-give). That is L18.
