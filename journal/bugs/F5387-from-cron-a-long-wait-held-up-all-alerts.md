# F5387: from cron, an alert that was told to wait long held up all later ones

**Found by** a model testing the fix of [F5380](F5380-one-alert-that-was-told-to-wait-held-up-all.md).

**How it shows.** A webhook answers one padded alert with 429 and `Retry-After: 90`. Each run tries that alert once and ends, so a later hijack's alert is never tried.

**Cause.** The count of refusals, after which an alert is tried in short or passed over, began anew in each run.

**Fix.** The size of the alert's mark in `outbox` keeps the count. An alert of over 64 KiB is tried in short at once, also after a 429, so many padded ones cost no rests.

**Cost.** A busy receiver gets one more small request for each try of a large alert.

**Tests.** `TestRunsFromCronGetPastAnAlertThatIsToldToWaitLong`, and `TestTheBareNewsArrivesIfTheWholeIsRefused`.
