# F1483: one token starved the others

**How it showed.** A tenant sent short changes 15% faster than the authority took them. The registry's ordinary changes then got nothing but 429.

**Cause.** All tokens shared one limit, and short changes are taken up to twice that. A flood of them kept the backlog above the limit for any other.

**Fix** ([`busy.go`](../../internal/protocol/authority/inbox/busy.go)). Each replica counts what waits by token. A token that has less than its share is taken up to three times the limit, and whatever the rate.

**Tests.** `TestOneTokenCannotKeepAnotherOut`.
