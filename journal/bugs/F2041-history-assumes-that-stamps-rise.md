# F2041: `history --replay` missed an edit where stamps go back

**Found by** a model testing the clients.

**How it showed.** Under heavy loss a statement was stamped again, 2.6 s later than the next. `--from` left out its edit, which the same command dated within the range.

**Cause.** The search for the two dates took stamps to rise with the numbers.

**Fix.** The signing rules bound the disorder: any amount within a window of 8 statements, and 10 s beyond it. The search widens the range by both, and each edit is then judged by its own stamp.

**Cost.** About 20 more statements are read at each end. In a log that has stopped, `--to` must be 10 s before the head.

**Tests.** `TestHistoryListsAllBetweenItsDatesThoughStampsGoBack`, which failed before.
