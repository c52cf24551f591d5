# F5072, F5075: a chain that led through hidden names was cut

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** PowerDNS signs the zone, and a registrant has one delegation entered below another. That version is refused, and so is every later one (F5075). If the operator accepts it, the log gets an NSEC chain with a gap, which the primary never had, and validators fail for absent names there (F5072).

**Cause.** PowerDNS keeps hidden delegations in its chain, and the names below a DNAME record too. Halden took every NSEC record at a hidden name for spare and dropped it, and took the NSEC3 record of a hidden name for one that belongs to no name.

**Fix.** With NSEC, the link at the cut decides. If it leads to a name below the cut, the NSEC records there are links like any other: they stay, must be signed, and must close the ring. If it leads past them, they are spare, as before. With NSEC3, a link may have the hash of a hidden name, for which there is a new index. A light resolver denies by such links too. At first any hidden name could have a link, which was unsafe: [F5360](F5360-a-hidden-link-spoke-for-a-registrants-zone.md) has the rule that holds now.

**Still open.** F5075 remains for a delegation below a signed domain, for one that is two labels down, and for names below a DNAME record. If PowerDNS links those, each version is refused until their records are removed. No chain is cut. `TestBugADelegationBelowASignedDomainStopsTheZone` shows the first.

**Tried and dropped.** To call a record a link only if a walk from the cut reaches it needs a walk for each hidden name, and a cut may hide thousands. Under the rule that was chosen, a signer that leads its chain below a cut and also leaves an old record there is refused, and loses no record.

**Cost.** A zone with NSEC3 has one more hash and index entry for each delegation below another. The saved indexes have a new format, so a replica of a large zone makes them anew at its first start after an upgrade or a roll-back.

**Tests.** `TestAChainMayLeadThroughHiddenNames`, `TestALinkAtAHiddenNameDeniesIfTheChainLeadsThere`. The generated zones of `TestTheCheckOfADifferenceAgreesWithTheWholeCheck` now have such chains.
