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

func TestAnOwnerThatAZoneFileWouldReadOtherwiseIsRefused(t *testing.T) {
	for owner, taken := range map[string]bool{"@": false, `"a"`: false, "a;b": false, "(a)": false, "＠": false, "a；b": false, `\@`: true, `a\;b`: true, `\"a\"`: true, "a@b": true} {
		if _, err := ParseEdits(strings.NewReader("replace " + owner + " 60 TXT new")); (err == nil) != taken {
			t.Errorf("%s: %v", owner, err)
		}
	}
}
