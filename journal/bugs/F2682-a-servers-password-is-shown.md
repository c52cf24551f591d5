# F2682: a server's password was in logs and at `/readyz`

**Found by** a model testing the clients.

**How it showed.** With `--server https://user:password@host`, the password was in a resolver's log, at `/readyz` and in `lookup --json`. `halden setup` would also write it to a file that all can read.

**Cause.** One string was both the address of a server and its name.

**Fix.** The client takes the user and password out of the URL, and adds them only to requests. `halden setup` refuses such a URL, since a service's settings and command line are no secret. So does a command that sends a token, which takes the password's place.

**Cost.** `Entry.Server` lacks the user too. A service that has a password keeps working, but cannot be set up again with it.

**Test.** `TestAServersPasswordIsSentAndNeverShown` and `TestNoServersPasswordGoesIntoAServicesSettings`, which failed before.
