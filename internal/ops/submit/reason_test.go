package submit

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testnet"
)

// Time runs out in one request or another, of the first try or of the second.
func TestTheReasonOutlastsATryThatIsCutShort(t *testing.T) {
	for answered := int32(4); answered <= 7; answered++ {
		t.Run(fmt.Sprint(answered), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var requests atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if requests.Add(1) <= answered {
					http.Error(w, "the reason", http.StatusTeapot)
					return
				}
				cancel()
				<-r.Context().Done()
			}))
			defer server.Close()
			reader := testnet.Must(client.New(client.Config{Roster: testnet.New(1, 1).Roster, Servers: []string{server.URL}}))
			if _, _, err := awaitSnapshot(ctx, reader, 0); !strings.Contains(fmt.Sprint(err), "the reason") {
				t.Errorf("it says only: %v", err)
			}
		})
	}
}
