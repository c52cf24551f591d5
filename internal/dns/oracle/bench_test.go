package oracle

import (
	"net/http"
	"testing"

	"halden.example/halden/internal/dns/private"
)

func BenchmarkAnswer(b *testing.B) {
	o, point := New(Options{Secrets: func() []*private.Secret { return []*private.Secret{secret} }}), secret.Pass("\x00")
	for b.Loop() {
		if w := ask(o, "192.0.2.1:1", secret.Key().ID(), point[:]); w.Code != http.StatusOK {
			b.Fatal(w.Code)
		}
	}
}
