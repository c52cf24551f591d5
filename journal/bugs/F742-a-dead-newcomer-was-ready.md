# F742: a new witness of a proposed roster counted as ready for 50 s after it had died

**How it showed.** A tester saw it in `halden roster proposal`. The leader goes by the same count, so it could hand the log over to witnesses that had long been dead, and there is no way back from that.

**Cause.** A hello counted for 50 s, since a witness in office says one every 20 s. The rounds show sooner that such a one is gone, but a newcomer takes part in none.

**Fix.** A newcomer gets no proposals, and so says hello every 2.5 s, and each second if it is not welcomed. It is ready for 6 s after a hello (`freshFor`). One that dies within those can still be counted, as can one that dies just after the handover.

**Cost.** A newcomer that loses four hellos in a row is not ready until the next. No message changes, and version 5 says hello as often.

**Tests.** `TestANewcomerIsReadyWhileItRunsAndNotLongAfter` fails without the fix.
