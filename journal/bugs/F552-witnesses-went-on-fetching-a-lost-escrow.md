# F552: witnesses went on fetching an escrow whose leader had lost it

**How it showed.** In counting the messages of `failover` with 2,000 processes ([F550](F550-less-room-on-a-crowded-machine.md)). After the leader's rollback, the replicas said `Lack` 5,300 times a second for half a minute.

**Cause.** A witness that had promised a later ballot forgot the escrow that it was fetching, but its fetcher did not. That asked the restarted replica for each page three times a second, for 30 s.

**Fix.** A keeper that gives a question up also drops its fetches (`Keeper.dismiss`).

**Cost.** None.

**Tests.** `TestAKeeperStopsFetchingForALeaderThatIsOutbid` fails without the fix. The same run then had about 300 a second.

**Attack.** A reader feared that this drops the witness's own fetch of a proposed roster. It does not: it drops only the table and the pages, which are encrypted, and so are no roster
(`TestAKeeperThatGivesUpLeavesTheFetchOfAProposedRosterAlone`).
