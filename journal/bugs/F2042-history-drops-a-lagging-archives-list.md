# F2042: `history` dropped the list of an honest archive that lagged

**Found by** a model testing the clients.

**How it showed.** One archive listed nothing. The honest one had the hijack, and was two statements behind. The command listed nothing and exited with 0.

**Cause.** An archive refuses a range that it has not wholly indexed, and the client made do with any one answer.

**Fix.** An archive that says 503 is asked again up to its own head. Since any server may be the honest one, the lists count only as far as all have answered: `Client.Edited` says so with an `UnlistedError`. `history` reads the rest statement by statement, up to 3,600. Past that it prints what it has, and exits with 1.

**Cost.** One dead or lying server can make the history of a long range exit with 1, though complete, until it is left out.

**Tests.** `TestHistoryDoesNotMakeDoWithTheListOfALiar`, which failed before.
