# The private log is not in the product

**The problem.** Many registries may not publish their zones. A private log was built for them: a blinder encrypts each name's records under a key that readers get from an oracle.
[Writing](writing-a-private-log.md) and [reading](reading-a-private-log.md) such a log have their own entries.

**What the tests found.** Models that had written none of it made [five attempts](testing-the-private-log.md) on it. None listed a name. But each found new ways in which a dishonest registry could hide a change from an owner's tools, or forge a proof:

| attempt | bugs |
| --- | --- |
| first | F3781 to F3785 |
| second | F3870 to F3875 |
| third | F3980 to F3985 |
| fourth | F4030 to F4032 |
| fifth | F4050 to F4052 |

Several fixes opened the next hole. It also cost public logs a promise: a registry could write a private zone into a public log, and a proof could then show either zone.

**The options.** To ship it with a warning would have put that limit on every user. To keep it behind a flag would not have helped, since readers must recognise a private log in order to refuse it.

**The choice.** It was taken out, with its commands, flags, units and guides. [The patch](the-private-log.patch) puts it back, on the commit that added this page. The pages of the bugs above describe the patch, and their tests are in it.
