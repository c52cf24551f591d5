# F5650: midnight repeated an alert

**Found by** a model reading new tests for what could fail by chance.

**How it showed.** A monitor from cron raises an alert of a state, such as a broken zone, just before midnight UTC, and raises it again at its next run. `TestARepairThatResolversHoldBackIsAnAlarm` failed if midnight fell between two of its runs.

**Cause.** "Once a day" went by the calendar: the date is part of such an alert's id.

**Fix.** An alert is also not due while yesterday's alert of the same state is under 23 hours old. The hour to spare is for a monitor that runs once a day.
No other code, and no test, goes by the time of day.

**Tests.** `TestMidnightBringsNoSecondAlertOfAState`. `TestEachRunKnowsWhichNamesDifferedInTheDNS` no longer excuses an extra alert after midnight.
