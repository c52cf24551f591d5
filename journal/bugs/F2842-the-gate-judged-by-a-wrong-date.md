# F2842: the gate judged changes by a wrong date

**Found by** a model that checked a record of clients' requests. Release 2b0540e1 has it too.

**How it showed.** A leader had nobody to resign to: the other replicas were dead, or all had one bad time server. With its date two days behind for 8 s, it took a zone whose signatures had expired, and published that once the date was right.
With its date two days ahead, it refused a good zone for good.

**Cause.** Witnesses check the date of a stamp, but a verdict is given earlier, and a draft is lodged without any clock.

**Fix.** The gate waits while the date has moved by over a minute against the steady clock and no certificate agrees with it, or while the witnesses' poll finds it wrong by as much. A fresh certificate outweighs the poll, so liars hold up no change while the log goes on. The status says why changes wait.
The first fix had two faults. Its reviewer found that no log could begin once the date had been set. A model attacking it found that a date stayed in doubt until a change came, so that the first change in a later outage got no 202.

**Cost.** A leader with such a date answers 503, also to changes that it used to take with 202. If a date is set right during an outage of the witnesses, that lasts until the next certificate.
A machine that is paused with both of its clocks shows no sign of that until its next poll, a second or two after it wakes.

**Tests.** `TestNoChangeIsJudgedByAWrongDate`, `TestALogBeginsAfterTheDateHasBeenSet`, `TestADateThatWasSetLongAgoHoldsUpNoChangeInAnOutage`, and the tester's script on real replicas.
