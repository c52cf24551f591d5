# F2680: a program's own HTTP client followed any redirection

**Found by** a model testing the clients.

**How it showed.** A program set `Config.HTTP`, as it must for a private CA. A server's 302 then sent it to any URL.

**Cause.** The rule was a setting of the default HTTP client alone.

**Fix.** `client.New` copies whichever it is given, and sets the rule on the copy.

**Cost.** A program's own `CheckRedirect` is no longer called.

**Test.** `TestAProgramsOwnHTTPClientFollowsNoRedirection`, which failed before.
