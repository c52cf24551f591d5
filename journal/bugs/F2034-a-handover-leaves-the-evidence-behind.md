# F2034: a handover to new witnesses left the evidence behind

**Found by** a model testing evidence and handovers.

**How it showed.** Every witness served evidence, and all were replaced. No witness in office ever got it.

**Cause.** Only listed witnesses gossip, and only with listed ones.

**Fix.** A retired witness sends its evidence to four witnesses in office each second, for the two minutes in which they listen to it. Their gossip does the rest. It needs their addresses, which the authority could keep back.

**Cost.** None without evidence.

**Test.** `TestAHandoverToNewWitnessesTakesTheEvidenceAlong`.
