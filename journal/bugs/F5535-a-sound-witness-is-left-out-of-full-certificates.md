# F5535: under load, a sound witness is left out of many full certificates in a row

**Found by** runs with 2,000 witnesses on separate machines.

**How it showed.** At 1,000 changes a second or more, a witness with no fault was [left out of up to 23 in a row](../the-target-on-separate-machines.md#the-machines), and [of 92](../release-0-8-on-separate-machines.md#2000-witnesses) in an overload. A client whose policy demands it waits meanwhile.

**Cause.** After a witness had missed two rounds, the leader no longer asked it directly until its next hello, which is 15 to 25 s away. Relays take pieces for only 600 ms. So a witness that was slower than that, and had two bad rounds, stayed out.
The simulator showed it with 12 of 150 witnesses on the worst able paths: one missed 29 in a row. The runs on separate machines were not traced, but their 13 to 23 fit the hellos.

**Fix.** A witness that has said that it can sign is asked in the first four rounds that it misses, and then in every third, for as long as it has been heard in the last 50 s. Any piece shows that it is there, even after its round has closed. In that simulation the most in a row is now 2 or 3.

**Cost.** For 50 s after witnesses die, the leader sends a third of them a proposal in each round.

**Test.** `TestASlowWitnessThatHasMissedRoundsIsSoonCountedAgain` in `tree` fails without the fix.

**Tried.** A witness signs nothing that it knows to be published, so one that gets the changes after the certificate is left out. [Leaving the certificate unread](../an-unread-certificate.patch) for up to a second made no difference:
with eight witnesses on a core that was 110% and 120% busy, the most in a row were 10 and 18, against 11 and 15.

**Open, and not shown in CI.** A witness whose machine cannot keep up with the changes falls seconds behind, and is left out until the rush ends. At 3,200 changes a second on separate machines, about 60 of 1,900 did not sign within 3 s, and half of those had not even read the proposal.
Waiting longer would not bring them in. Only a slower log would, and then any one witness could throttle it.
