# F24: three liars could be all of a served certificate's holders

**How it showed.** The authority went down just after serving a certificate, and a minute later none of its signers could give it.

**Cause.** The leader waited for the first three to say that they held it, and liars can always be first.

**Fix.** More must say so than can lie (`authority/holders/holders.go`): over a quarter of a small roster. Of a large one the leader draws a panel of 200 for each certificate, and waits for 80. A quarter of the roster makes up 80 of them less than once in a million draws, and speed does not help liars onto the panel.

**Cost.** In the simulator with 2,000 witnesses, the median wait of `steady` went from 243 to 342 ms, and the leader sends 518 KiB a statement instead of 366. The worst wait of `spoilers-at-the-edge` went from 1,940 to 2,196 ms, and that of `all-at-the-edge` from 2,085 to 2,219. The worst case now adds up to 2.85 s. Up to 200 witnesses sync their ledgers at each tick, and the leader itself must reach two in five of them.

**Tests.** `TestBugOnlyLiarsHoldAServedCertificate` failed before and passes now. `TestACertificateIsNotServedOnTheWordOfAQuarter` has small and large rosters.

**Attack.** A second reader checked the numbers for rosters between 7 and 2,000, and that a witness syncs before it answers, and found no gap.
