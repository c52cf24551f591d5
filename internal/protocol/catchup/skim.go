package catchup

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
)

// skim publishes as one the runs at the front that are whole and have only changes. It reports
// whether there were several statements in them, and does nothing otherwise.
func (c *Catchup) skim(now time.Time, head *ledger.Tip) (bool, error) {
	var list []ledger.Entry
	var certificates []*cosign.Certificate
	size := 0
	for _, r := range c.runs {
		e, reached := r.entries, head.Number+uint64(len(list))
		if e == nil || e.before.Size() > reached || e.checkpoint.Number <= reached || !e.plain || size+e.bytes > ledger.MaxSkim || c.premature(e) {
			break
		}
		if s := e.large; s != nil && s.Number > reached && (c.config.Fetcher.Get(s.Changes) == nil || !c.complete(now, e)) {
			break
		}
		list = append(list, e.list[reached-e.before.Size():]...)
		certificates = append(certificates, e.certificate)
		size = size + e.bytes
	}
	if len(list) < 2 {
		return false, nil
	}
	tips, err := c.ledger.Skim(list)
	if err == nil {
		err = c.ledger.Publish(tips, certificates[len(certificates)-1])
	}
	if err != nil {
		return false, err
	}
	for _, certificate := range certificates[:len(certificates)-1] {
		c.addCertificate(certificate)
	}
	c.status.Replayed += len(tips)
	return true, nil
}
