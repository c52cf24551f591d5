# F5096: a refused zone stops all changes for 10 s

**Found by** a model testing the writers' interface, in 0.8.0.

**How it shows.** In a busy zone the gate refuses a zone file, and `halden submit --zone` ends. Every other change gets 503 for 9 to 11 s more.

**Cause.** Only a difference that is taken ends its sender's turn. One that is refused leaves the turn to run out.

**Fix.** A refusal for what the difference holds ends the turn too. "Out of date" and "this key is used" do not, since their sender comes back.

**Cost.** None. A sender that gives up between two tries still leaves its turn to run out, since the leader cannot know that.

**Tests.** `TestAWholeZoneThatIsRefusedEndsItsTurn`. The story `a-refused-zone-stops-all-changes-for-ten-seconds` first showed it.
