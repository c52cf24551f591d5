# F2074: a large batch never gets into a busy zone

**Found by** a model testing under stress.

**How it showed.** Beside 500 changes a second, a batch of 80 MiB was not published in 150 s, and there were 24 leaders.

**Cause.** The verdict moved the batch past all that had come during its examination, on the leader's goroutine.

**Fix.** That is done in the background, in two rounds. No change passes the second, which has little left to do.

The batch then got in after 36 and 42 s, and no tick was late. In both runs, on an overloaded machine, the leader still changed once. Its stacks showed it reading the new zone's pages, for small changes and for the statement.

**Cost.** Small changes wait during the second round.

**Test.** `TestALargeChangeIsMovedPastOthersInTheBackground`.
