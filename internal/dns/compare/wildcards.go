package compare

import (
	"context"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// decideByWholeZone settles the names to which no proof can show whether a wildcard applies. A name agrees if each of its answers is
// the whole zone's. Any other stays undecided: the zone may have changed meanwhile, and no proof could show a stranger the difference.
func (k *check) decideByWholeZone(ctx context.Context) error {
	whole, head, err := k.Maker.Client.Snapshot(ctx)
	if err != nil {
		return fmt.Errorf("fetching the whole zone, which alone shows whether a wildcard applies to %v: %w", k.open[0].name, err)
	}
	shape := (*zone.Shape)(nil).Next(whole)
	for _, s := range k.open {
		problem := s.checkAgainst(whole, shape)
		if problem == nil {
			k.Agreeing = append(k.Agreeing, s.name)
			continue
		}
		k.Undecided = append(k.Undecided, s.name)
		k.Problems = append(k.Problems, fmt.Errorf("%v is under a wildcard, and in statement %d %w", s.name, head.Number, problem))
	}
	return nil
}

// checkAgainst fails unless the undecided answers have just the RRsets that answer in the zone.
func (s *suspect) checkAgainst(whole *snapshot.Snapshot, shape *zone.Shape) error {
	for _, a := range s.open {
		own, err := new(light.Prover).Reply(whole, shape, a.question.owner, a.question.rrtype)
		if err != nil {
			return fmt.Errorf("the zone gives no answer: %w", err)
		}
		logged := map[rrset][]snapshot.Record{}
		for _, set := range slices.Concat(own.Answers, own.Authority) {
			logged[rrset{set.Owner, set.Type}] = set.Data()
		}
		for set, served := range a.asResolversTakeIt(own) {
			isCompared := a.sections[set] == answerSection || logged[set] != nil
			isCompared = isCompared && set.owner.Within(own.Apex) && set.rrtype != dns.TypeSOA && !zone.IsSignersOwn(set.rrtype)
			if isCompared && !sameSet(served, logged[set]) {
				return fmt.Errorf("the zone has other %v records for %v than %v gives", dns.Type(set.rrtype), set.owner, a.Server)
			}
		}
	}
	return nil
}
