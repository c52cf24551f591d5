# F5380: one alert that was always told to wait held up all later ones

**Found by** a model testing the fixes for owners. It came with the fix of [F5071](F5071-alerts-ignored-retry-after.md).

**How it shows.** A webhook with a quota of bytes answers 429 to one padded alert, every time. The alert of a later hijack never left.

**Cause.** A 429 rested the channel, and after each rest the oldest alert went first. It was never taken to be about the alert's size.

**Fix.** Once an alert has been told to wait twice, every other try is of its short form. After four times the later alerts go first. A 413 brings the short form at once, even with `Retry-After`.

**Cost.** After a long run of 429s, an alert may arrive in short, or out of order.

**Tests.** `TestAnAlertThatIsAlwaysToldToWaitHoldsUpNoOther` and `TestASingleRunGetsPastAnAlertThatIsToldToWait`.
