package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/authority/timing"
)

func (r *Replica) newSigner() *signer.Signer {
	return signer.New(signer.Config{
		Key: r.config.Key, NextKey: r.config.NextKey, Origin: r.config.Roster.Origin,
		SignatureLife: timing.Restamp, // a round takes no longer
		RetryAfter:    timing.Chores,
		FS:            r.config.FS, Log: r.env.Log, Now: func() time.Time { return r.now }, Wake: r.again,
	})
}

// sign is [signer.Signer.TrySign] for the parts that take nil to mean that a signature is not ready.
func (r *Replica) sign(roster *cosign.Roster, message []byte) []byte {
	signature, _ := r.signer.TrySign(roster, message)
	return signature
}

// signNext is the same with the next key, until that is in office.
func (r *Replica) signNext(message []byte) (signature []byte) {
	if key := r.signer.Next(r.head.Roster); key != nil {
		signature, _ = key.TrySign(message)
	}
	return signature
}

// slowestSigning is what the ticks leave for each signature: a statement takes three.
func (r *Replica) slowestSigning() time.Duration { return max(r.config.Interval, time.Second) / 3 }

func (r *Replica) signsSlowly() bool { return r.signer.Takes(r.head.Roster) > r.slowestSigning() }
