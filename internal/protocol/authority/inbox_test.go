package authority

import "time"

// NextSweep changes whenever the replica looks at all its requests.
func (r *Replica) NextSweep() time.Time { return r.inbox.sweepAt }
