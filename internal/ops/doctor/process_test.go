package doctor

import (
	"testing"
	"time"

	"halden.example/halden/internal/node"
)

func TestTheDoctorIsContentOnlyIfTheStatusIs(t *testing.T) {
	for left, want := range map[time.Duration]Verdict{-time.Hour: Bad, time.Hour: Note, 100 * time.Hour: Good} {
		var s node.ReplicaStatus
		s.Leader, s.Serving, s.Version, s.Witnesses.Able, s.SignaturesExpire = "@a", true, 7, 1, time.Now().Add(left)
		if f := judgeStatus(&s); f.Verdict != want {
			t.Errorf("with signatures that last for %v: %+v", left, f)
		}
		if s.FullOverdue = true; judgeStatus(&s).Verdict == Good {
			t.Error("full certificates are overdue, and the doctor finds nothing")
		}
	}
}
