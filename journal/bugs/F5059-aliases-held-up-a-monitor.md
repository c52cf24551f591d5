# F5059: one customer's aliases held up a monitor

**Found by** a model testing the owner's tools.

**How it shows.** A hijacked name's server led into 20,000 chained CNAME records, and a light monitor sent no alert in 14 minutes. A chain of DNAME records put a whole monitor minutes behind. Both said that they were well.

**Cause.** A light monitor looked everything up before it raised what it had seen, without a bound. A whole one read the zone once for each DNAME link. A pass that never ends never fails.

**Fix.** Each statement's alert leaves before any lookup. In a light monitor each watched name has its own budget, of a chain of 48 names and 4,000 labels, and `uncovered` says when that is spent. It takes the new statements after at most 512 lookups. A whole monitor reads the zone at most twice for any chain.
A monitor whose pass is a minute overdue is not well, and after five it raises `failing`.

**Cost.** A light monitor works out shared name servers once for each watched name. One budget for all would let one name use up another's.

**Tests.** `TestAChainOfAliasesHoldsUpNoReportAndNoOtherName`, `TestAChainOfDNAMERecordsTakesTwoLooksAtTheZone` and `TestAPassThatDoesNotEndIsAFailure`.
