package check

import (
	"slices"

	"halden.example/review/format"
)

// vouched returns the time of the earliest certificate, of that number or a later one, that meets a policy.
func (c *checker) vouched(policy format.Policy) (from []int64) {
	from = slices.Repeat([]int64{never}, len(c.log)+1)
	for n := c.head(); n > 0; n-- {
		from[n] = from[n+1]
		for _, cert := range c.log[n].certificates {
			if policy.MetBy(c.log[n-1].roster, cert.Signers) {
				from[n] = min(from[n], cert.Time)
			}
		}
	}
	return from
}

// usurped returns the number of the first handover that gives a witness
// which the policy names a new key, without that witness's approval.
func (c *checker) usurped(policy format.Policy) uint64 {
	for n := uint64(1); n <= c.head(); n++ {
		if old, next := c.log[n-1].roster, c.log[n].roster; old != next {
			s, _ := format.ParseStatement(c.log[n].bytes)
			if slices.ContainsFunc(old.Usurped(s.Handover, next), policy.Names) {
				return n
			}
		}
	}
	return never
}
