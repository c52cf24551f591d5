# F621: a newcomer that was far behind was called ready

**How it showed.** In the case of F583, `halden roster proposal` said that all witnesses were ready, with three of them at statement 8 of 125.

**Cause.** The head in a hello was compared with the replica's present one. To allow for the hello's age, 256 statements behind counted as caught up.

**Fix.** It is compared with the replica's head when the hello comes, and may be 32 behind.

**Cost.** A handover waits until a threshold are that near.

**Tests.** `TestANewcomerIsReadyOnlyOnceItHasCaughtUp` fails without the fix.

**Attack.** A tester found that with an interval of 20 ms a handover then waited a minute or more, since a newcomer asks only every second or two. It may now also be 5 s of statements behind: `TestANewcomerMayBeTwoSecondsBehindAtAnyInterval` fails without that, but passed with 60 s too. `TestANewcomerMayBe32StatementsOrFiveSecondsBehindAndNoMore` holds both limits exactly.
