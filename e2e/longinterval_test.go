package e2e

import (
	"fmt"
	"net/http"
	"testing"
)

// F2367. All the statements that the witness holds came a second apart.
func TestAWitnessKeepsFollowersAtALongInterval(t *testing.T) {
	t.Parallel()
	n := setUpWith(t, "", "a", 1, "ann")
	for n.head() < 4 {
		n.awaitSigning("ann")
	}
	replica, ann := n.hosts["a"], n.hosts["ann"]
	n.stop("a")
	write(t, replica.config(), "interval = \"1h\"\n"+adapt(t, replica.config()))
	n.start("a")
	eventually(t, func() error {
		answer, err := http.Get(fmt.Sprint(ann.url(), "/entry/", must(ann.status()).Head+1))
		if err != nil {
			return err
		}
		answer.Body.Close()
		if answer.StatusCode != http.StatusNoContent {
			return fmt.Errorf("a follower gets %s", answer.Status)
		}
		return nil
	})
}
