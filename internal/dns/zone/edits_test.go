package zone

import (
	"strings"
	"testing"
)

// To nsupdate that means all records. Here it would be confirmed, and remove none.
func TestARemovalOfTheTypeANYIsRefused(t *testing.T) {
	if _, err := ParseEdits(strings.NewReader("remove a. any")); err == nil {
		t.Error("it is taken")
	}
}
