# F290: after a long outage, a refused change gets 503 for another minute

**How it showed.** A change was refused while the witnesses were away for 70 s. Once they were back, each repeat got 503 for 61 s, and only then its 422. After an outage of 30 s the refusal came at once.

**Cause.** Since F190 a refusal is told only with a later statement, and since F191 only within 40 s by the ticks. After a longer outage that time is over before it has begun, and the refusal still binds for 60 statements.

**Fix.** The leader puts no refusal in the log during an outage, since none could be told: the change is judged again once statements go on. One that was made just before, and has lapsed with under half of its
statements published, is put in the log again when its sender asks. It then binds and is told like any new one, so no replica has to count from another moment than the rest.

**Cost.** In an outage, a sender no longer hears that the gate has refused its change, only that nothing is known. A change that was refused just before an outage is judged anew up to 20 statements later than it was.

**Tests.** `TestBugAChangeThatWasRefusedInALongOutageIsToldSoOnceThatEnds` and `TestARefusalThatAnOutageOvertookIsToldOnceThatEnds` fail without the fix.
`TestADifferenceIsMadeOnlyToItsOwnZone` looked for the gate's words in an outage. It now demands that the change is not taken.

**Attack.** A second reader found that the renewal let a refused change through ([F430](F430-a-late-copy-passed-after-an-outage.md)), and that outages of 45 s, 8 statements apart, renewed a refusal for ever.
The 20 statements are now counted from the gate's verdict (`TestOutagesDoNotKeepAChangeRefusedForEver`). Beyond them, a second outage costs 503s until the refusal's 60 statements are over.
The test of the overtaken refusal fails without the renewal. The changed test is as strict: the words that it looked for were no promise, and it fails if the gate takes a stale difference.
