# F1503: a witness crashed if its mirror had files that its data folder lacked

**How it showed.** With real processes, before one consensus was released: a witness panicked after an import, or after damage to its promise, drafts or orders.

**Cause.** A log that made its files anew closed its mirror's too.

**Fix.** It closes only its own.

**Tests.** `TestAMirroredLogGoesOnInAnEmptyFolder` failed before and passes now.
