package archive

import (
	"testing"
	"time"
)

// The honest server has nothing until the archive has taken the other's certificate.
func TestAFullerCertificateReplacesTheOneThatWasTaken(t *testing.T) {
	t.Parallel()
	honest, thin := newLog(), newLog()
	thin.Close(0, 3)
	a := run(t, t.TempDir(), thin.Serve(t), tampering(t, honest, func(path, answer string) string {
		if path == "/full/certificate/1" {
			honest.Close(0, 4) // for the next request
		}
		return answer
	}))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if want := "200 " + string(honest.Full.Certificate(1)); get(a, "/full/certificate/1") == want && get(a, "/full/checkpoint") == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("it keeps the thinner certificate")
		}
	}
}

// F5321. The log has no full certificate, as in an outage.
func TestTheCheckpointHasTheOutsideWitnessesLines(t *testing.T) {
	t.Parallel()
	l, data := newLog(), t.TempDir()
	first := run(t, data, l.Serve(t))
	first.mirrors(l, "/checkpoint")
	first.stop()

	const line = "— outside.example AAAA\n"
	a := must(Open(Config{Roster: network.Roster, Servers: []string{l.Serve(t)}, Data: data, Outside: []string{"http://127.0.0.1:1"}}))
	defer a.Close()
	a.caughtUp.Store(true)
	a.full.outside[0].lines[1] = []byte(line)
	if got, want := get(a.Handler(), "/checkpoint"), "200 "+string(l.Ledger.Certificate())+line; got != want {
		t.Errorf("it gives %q", got)
	}
}
