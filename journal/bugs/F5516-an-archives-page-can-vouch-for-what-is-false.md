# F5516: an archive's page can vouch for what is false

**Found by** a model reading [the design of the page](../verifying-in-a-browser.md), in 0.8.0.

**How it shows.** An archive can serve a false script, which calls anything verified. The true script shows a roster as verified for half a minute before it has checked that each witness holds its key.

**Cause.** The script comes from the party that it checks, and 2,000 proofs of possession take that long in a browser.

**Fix, of the second.** Until the keys are checked, each statement is shown in grey, without a tick, and says that it is not verified yet.
The page also checked the wrong roster: the newest. One with a rogue key, whose id the user gave, could hand the log over to a sound roster of the same forger. It now checks the roster with which the browser began.
Later ones need no check, since honest witnesses make that before they sign a handover.

**Cost.** With 2,000 witnesses, a browser's first tick comes after half a minute. A handover no longer repeats that.

**Tests.** `TestABrowserCallsNothingVerifiedBeforeItHasCheckedTheKeys` and `TestABrowserChecksTheKeysOfTheRosterThatItBeganWith`.

**Open, and not shown in CI.** No change to the page can mend the first. A dishonest archive need not serve our page at all, and whatever would pin the script, such as a hash in the HTML, comes from that archive too.
Only a verifier from elsewhere can be believed, and the page tells its reader to use `halden verify` in a dispute.
