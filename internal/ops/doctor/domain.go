package doctor

import (
	"context"

	"halden.example/halden/internal/ops/vouch"
)

// checkDomain sees the witness's newest line as those who are to approve it will.
func (e *exam) checkDomain(ctx context.Context) Finding {
	if len(e.witnessKeys) == 0 {
		return found(Skipped, "it takes a witness's keys")
	}
	line := e.witnessKeys[len(e.witnessKeys)-1].Listing()
	switch f := (vouch.Checker{}).Check(ctx, line); f.Verdict {
	case vouch.Vouched:
		return found(Good, "%s: %v", line.Name, f)
	case vouch.NoDomain:
		return found(Skipped, "%s is no domain, so other operators must find out for themselves who you are", line.Name)
	default:
		return found(Note, "%s: %v", line.Name, f).fix("%s", vouch.Advice(line))
	}
}
