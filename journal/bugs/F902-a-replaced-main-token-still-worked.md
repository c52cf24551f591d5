# F902: a main token that had been replaced still worked for five minutes

**How it showed.** A tester of the core sent the headers of two requests, and held their bodies back while the main token was replaced. Half a minute later one added a token, and the other changed the zone (D37).

**Cause.** The main token was checked only when the headers came. The gate checks only named tokens again.

**Fix.** It is checked again at the end of the body.

**Cost.** None.

**Tests.** `TestAMainTokenThatIsReplacedBeforeTheBodyHasComeDoesNothing` failed before and passes now. So does the tester's case.
